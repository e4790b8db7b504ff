# The set of removed keys

[The decision](../decisions/removed-keys.md) has the design.

## Reads of an old shard

8709d7a4 against ed684597, on an otherwise idle 32-core AMD EPYC, with four cases at once on 8 cores each. Three one-core nodes, three alternating runs; medians, with ranges. The driver is an independent model-run test's. Its shard was two days old but had no expired row, so the set was empty. The second pair of columns is a copy in which the first half of the keys expires.

| `get` over HTTP, 100,000 keys | Before | After | Before, with expired keys | After |
|---|---|---|---|---|
| A second, 32 callers, on a new shard | 8,290 | 8,763 | 8,163 | 8,786 |
| On the old shard | 892 (857 to 1,080) | 9,273 (9,247 to 9,422) | 906 (888 to 1,009) | 8,791 (8,607 to 8,993) |
| Node CPU for each, idle work included | 3,062 µs | 8 µs | 3,006 µs | 8 µs |
| View CPU for each | 1,750 µs | 144 µs | 1,723 µs | 155 µs |
| Ack p50 beside 500 a second, at 10,000 events/s | 34 ms | 5.4 ms | 43 ms | 5.5 ms |
| Ack p99 | 95 ms (87 to 135) | 21 ms (15 to 88) | 96 ms (77 to 107) | 17 ms (11 to 44) |

| First `holdings` of four views that share 3 cores | Before, 400,000 rows | After | Before, 200,000 rows and as many expired | After |
|---|---|---|---|---|
| Time | 53 s (50 to 56) | 0.0 s | 28 s (28 to 31) | 2.0 s (1.9 to 2.1) |
| Node CPU for each of the 400,000 keys and each view | 91 µs | 0 | 45 µs | 0 |
| Ack p99 meanwhile | 488 ms | 14 ms | 486 ms | 8.6 ms (8.4 to 91) |

No key that these runs read had itself expired. Such a key still costs one search, for its history. Split ports were not measured.

## The set itself

These ran on a loaded machine, so they are upper bounds.

| `BenchmarkProbe`, one core, files in the page cache | 10^6 keys | 10^9 keys, one run |
|---|---|---|
| Bytes a key | 4.05 | 2.80 |
| Runs | 5 | 8 |
| Probe of an absent key | 2.3 to 2.6 µs | 9.8 µs |
| Sorting, merging and writing, for each key | 0.44 to 0.78 µs | 0.77 µs |
| False hits | None | 1 in 562,644; the expected rate is 3.6 in a million |

A probe waits for memory: a directory entry and a bucket of about 300 bytes in each run. A set that exceeds the page cache needs up to two disk reads for each run, which was not measured.

| `BenchmarkOldShard` in `custody`, 2 or 3 cores | Result |
|---|---|
| A replay in which every second event's key expires | 4.06 µs an event without the set (4.04 to 4.40), and 4.51 with it (4.23 to 4.61): up to 0.9 µs for each removed key. An event that removes nothing does not touch the set. |
| `GetShipment` of an SSCC, with 200,000 removed keys | 20 µs, of which the probe takes 2 and listing spellings 5 |
| First `holdings`, for each row | 6 to 12 µs |

## What got slower

A checkpoint now reads the key hash of each expiring row before its commit. For 50,000 of a million rows (`BenchmarkRemoveExpired`), that adds to a pause of 2 to 4.5 ms:

| Version | Added pause |
|---|---|
| One loop, with prefetches | 19 to 29 ms |
| A scan without branches | 17 to 23 ms |
| The pages divided among 3 processors | 10 to 14 ms |

The two misses of the TLB for each row remain. A view with one core pays about 0.35 µs for each expiring row. The next step would be to list them in the sweep, with a journal that a start can complete from the unswept rows.
