# A view's saved state

A restart restored a snapshot and replayed everything after it. At 40,000 events a second nearly every chunk changes between
two snapshots, so the chunk cache saved almost nothing.

## Consistency

| Option | Result |
|---|---|
| A capture, as for snapshots | The tail copies each row before its first change, for as long as the save runs. |
| Rows as of different positions, and a replay that skips what each has | A row that expired meanwhile is rebuilt from part of its events, and may get another expiry. |
| Write the changed rows, then those changed meanwhile, and copy the last few at once | Chosen. The tail only lists key hashes. |

With a million rows at 30,000 events/s, on a machine with a load of 60, the rounds had 680,584, 133,436, 32,292, 12,507, 2,677 and 984 changes.
The last held the table for 2.5 ms, of which 0.5 to 1.4 ms encode the verifier of 3,200 grants. The save took 2.4 s of slices
within 6 s. A close with 320,000 changes took 0.3 s.

Wrong guess: that each round could go to the files. Appending to 256 files takes so long that a fast writer kept the
rounds from shrinking. Small rounds now stay in memory.

## Files

| Option | Result |
|---|---|
| A file for each page | Every page changes. An erased key's expired row is in an unknown page. |
| A base and deltas | One erased key rewrites everything. |
| Append-only buckets by key hash | Chosen. One erased key rewrites a 256th. Small shards have 1 or 16 buckets, to spare inodes. |

The files are authenticated and not encrypted, so that a search of the directory shows whether content has left it.

Writing 384 MiB in frames took 0.42 and 0.47 s of CPU, and 0.70 and 0.61 s when dropping the page cache behind it. Reading
it back took 0.1 s against 0.8 s. So the cache stays.

## Starting

A consumer checks its kept head and feeds its relay from its first page on, and an idle shard sends none. The state therefore
holds an earlier verifier too, from which such a start verifies a few entries again.

## Measurements

`chainlog bench --rate 40000 --writers 2000 --shared-client --views 3 --keys 1440000 --history-factor 1 --warmup 2s --duration 18s --restart-views --keep-caches`,
on 32 cores with a load of 60 to 90: the one restarted view served after 15.7 and 14.4 s. The second run took 0.3 s to save, 6.8 s to load and 6.9 s
to replay 543,000 entries. The load used 5.3 s of CPU, of which 3.4 s put the rows into the store on one core and 1.1 s read and authenticated the files.

One machine did not show the cost of saving every 10 to 30 s. With `--rate 40000 --writers 2000 --views 4 --warmup 2s --duration 26s`, visible p99 was 159, 99 and 431 ms without
it, and 78, 972 and 107 ms with it, while the hypervisor took 1 to 9 cores. The views used 4.12, 4.33 and 3.47 cores, against 4.37, 3.96 and 3.76.

## Cadence

Wrong guess: that short slices make a save every 10 to 30 s harmless. With 96 views on two cores each at 40,000 events/s, a machine
used 1.26 cores instead of 1.10, mostly in the kernel. The busiest fell behind, and visible p99 rose from 250 ms to between 455 and 1,390.

A running shard now saves 1 MiB/s on average. Credit alone would still let each busy view write its whole state every 20 minutes, so
that one view of a fleet nearly always does; a large save therefore also needs a quiet shard. A busy view saves on `Close` only.

## Erased content after a restart

A check with real processes found erased payloads in 6 of 16 buckets after a warm start. The delayed rebuilds of that run were
not the cause. The manifest omitted the bucket count, so a resumed view wrote and marked only bucket 0. Above 4 MiB of rows, the
next save then rewrote everything, which hid the defect. Below, erased rows stayed, and a second restart served their old versions.
The manifest now has the count, and a new key context refuses the earlier files.

| Other way to outlast the timeout | Now |
|---|---|
| A kill between a manifest and the deletion of the files that it replaces, and then no budget for a save | `Open` deletes unlisted files. |
| The timeout started after a pause of up to 30 s, and was checked only between saves | It starts at the tombstone, and ends pauses and rounds. |
| A failed deletion cleared the marks | It sets one, and is retried each minute. |

## Many restarts

A model test now restarts one view through appends, erasures, expiry, stops and kills, with 1, 16 and 256 buckets. It fails at once without the
bucket count, and found nothing else in 56 seeds of 20 or 30 restarts.

## A close and a load on all cores

A busy view writes all rows at `Close`. For 1.44 million, that took 6.1 s of CPU on one goroutine, and the load 3.6 s on another. Both are mostly
the kernel's: on a virtual machine that returns free memory to its host, the first touch of 1 GiB cost up to 4.5 s, against 0.7 s for recently used memory.
Buckets are now written and loaded on up to 8 goroutines.

| Also tried, for 1 GiB | Result |
|---|---|
| `MADV_POPULATE_WRITE` | 0.68 and 0.79 s against 0.72 and 0.99 |
| `O_DIRECT` | 0.3 s of CPU, but 2.1 s to write and 1.5 s to read, and longer on a slow disk |

The list of unsaved changes of a busy view grew by 20 MB of heap every 2 minutes at 4,000 events/s, up to its limit of 4 million. It now ends at half
the row count, above which a save of all rows costs little more.

## Checks on real processes

All nodes and one view were killed, and another view stopped, after 75 of the 200 tombstones that erased half of 400,000 keys. Both views resumed, a third
started from the snapshot, and all three had a replay's digest. No cache or node kept a marker; the killed view's took 27 s more to lose them.

With 9 million rows and 100-byte payloads, on a machine with a load of 250, a warm restart took 65 s: 13 to close and 47 to load. A cold one took 11 s at a
load of 50. Neither was repeated on a quiet machine. A row then had 122 bytes beyond its key and state (`BenchmarkCustodyRows`).

## A busy view after a kill

To be worth loading, a saved state must be less than about a minute old, which at 40,000 events/s means writing 10 MB/s. That raised visible p99 on two cores (Cadence, above),
and hundreds of views on one disk would delay its syncs. So it is a setting, `SaveBytesPerSecond`, and by default a killed busy view restores a requested snapshot (catch-up.md).
With 64 MiB/s, on a saturated machine, a view of 1.44 million rows saved every 1.55 million entries, and its directory grew by about 420 MB each time.
One with 455,000 rows and two processors was killed under that load, served again after 20 s, and had the digest of the others.
`O_DIRECT` for these saves was not built: the next start would then read everything from the disk.
