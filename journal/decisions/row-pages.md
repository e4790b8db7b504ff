# How a view stores its rows

## Problem

A view holds up to 10 million rows of about 700 bytes. It should use at most 128 bytes a row beyond key
and state, return memory after erasure and expiry, snapshot without a pause, and answer reads regardless of
writes and garbage collection.

## Method

    GOMAXPROCS=4 go test ./view -run '^$' -bench CustodyRows -benchtime 1x -args -rows 10000000

The benchmark feeds the custody view unsigned records, so it excludes verification. Payloads have 350 to
1,050 bytes, and every event names one of 1,000 holders at random (`-parties 0` names none, which leaves
the index empty). Memory is the resident size after a collection. One goroutine reads every 20 µs, with
latency counted from the scheduled time.

All runs shared a 32-vCPU virtual machine with other work, at load averages of 20 to 180. The memory figures
do not depend on that. The times are upper bounds, and p99 is mostly the kernel's scheduling: with no writer
at all it ranged from 47 to 2,289 µs.

## Layout

| Option | Result |
|---|---|
| `map[KeyHash]*row` on the Go heap | Measured with 3 million rows, after as many updates: 940 bytes a row of overhead, mostly half-empty spans; 1.4 s a collection on 4 cores; 2.97 times a fresh map after deleting half. |
| A byte slice per page, appended to and compacted | Not built. The 96-byte header and the index leave about 4% of a row for garbage, so compaction would copy each byte about 25 times. |
| **Dense slabs by size, outside the Go heap** | Chosen. A removal moves the slab's last record into the hole, so there is no garbage and no compaction, and erased bytes are overwritten at once. |

Pages are therefore not memory but lists: 8 bytes a row, a fingerprint and the expiry. A fingerprint
survives the record's moves, and the expiry scan reads no record. A page covers 8,192 *events* rather than
a range of positions, since an entry can hold 1,000 events and a page's size must be bounded.

Copying a page on its first write would stall the tail for thousands of rows after each checkpoint, so a
snapshot saves single rows before their first change instead.

Blocks come from arenas that are never unmapped, and are released with `MADV_DONTNEED`; a mapping per block
would exhaust `vm.max_map_count` with a few hundred views in a process. Huge pages cut a dependent miss from
446-568 ns to 264-284 ns, but made first touches slower (3-11 µs against 2-3 µs per 4 KiB) and would hold
up to 2 MiB for each of several hundred size classes, so they are off.

## Results at 10 million rows

| | Rows alone | With the holder index |
|---|---|---|
| Bytes a row beyond key and state | 124 | 149 |
| After erasing half the keys, against a fresh view | 1.007 | 1.017 |
| One new key / one update | 2.7 / 3.3 µs | 4.8 / 5.9 µs |
| One erased key | 8.4 µs | 8.0 µs |

| Read latency with the index, µs | p50 | p90 | p99 |
|---|---|---|---|
| No writer | 2.9 | 7.0 | 69 |
| 40,000 events/s | 3.2 | 7.4 | 310 |
| The same, with a forced collection every 100 ms | 3.4 | 7.4 | 424 |
| The same, while all pages are hashed | 3.5 | 7.9 | 80 |
| While 5 million keys are erased | 3.1 | 12.1 | 1,167 |

The aim of 1 µs an event is missed. A new row first touches 0.2 memory pages at 2 to 3 µs each. An update
that changes the size class copies two records and misses the cache in the moved record's index slot. The
history hash takes about 0.2 µs, and so does `Reduce` apart from its search of the payload.

## Changes, each measured against the version before

| Change | Effect |
|---|---|
| Prefetch 32 rows before applying them | Update 4.8 to 4.0 µs at 3 million rows, one run each. In isolation, independent misses cost 40-50 ns and dependent ones 450-570 ns. |
| Search payloads for `Time"` before `"eventTime"` | The old search started with a quote, common in JSON, and with its allocation took 0.8 µs of every event in a profile. Not timed alone afterwards. |
| One lock for the store, released every 16 rows of a commit | No gain; dropped. Reads under bulk erasure stayed at a p50 of 2 ms: each waited for one slice and a wake-up, slower than they arrived. |
| Publish the staged rows first, then lock one of 256 index tables for each pointer change | Reads under bulk erasure: p50 1,900 to 3 µs. At 40,000 events/s: p90 112 to 21 µs. |
| Spin for a few microseconds before parking | p90 under erasure 44 and 892 to 19 and 11 µs, in two noisy pairs of runs; no visible change otherwise. Measured together with the next, which readers of single rows do not use. |
| An open-addressed set in `TermIndex` instead of a Go map | 162 to 149 bytes a row. Its expected gain in time was within the noise. |

## Erasing one event of a key that has a million

`Reduce` has no inverse, and intermediate states would be further copies of erasable content, so the view
reduces the key's remaining events again. It streams them from a replica without proofs or signature checks,
because the row's history hash covers them all. On `chainlog dev` with two views and 100-byte payloads, from
`chainlog erase --position` until `chainlog get` returns:

| | Time, three runs |
|---|---|
| First version | 36.0-36.7 s |
| Replicas read the positions in one pass, and pages have 2,000 records instead of 10,000 | 5.4-5.5 s |
| Erasing the whole key instead | 0.1 s (one run) |

The first version's time was in the replicas: a separate read for each record, repeated on other replicas
because a page outlasted the client's hedging delay. The shard's view applies nothing else during a rebuild.
A replay of a compacted log needs none, since the event is a stub before its tombstone arrives.
