# Erasure beside live traffic

Three kinds of work on old data delayed new events.

## A key's second reduction

The view fetched and reduced a key's history inside the tombstone, so the shard stood still for as long: 4.9 s for a million events.

| Option | Result |
|---|---|
| Remove the row until it is rebuilt | Wrong. Its expiry depends on its state, and a checkpoint may come meanwhile. |
| Keep reducing on the old state, and hide the row | Chosen. `GetRetention` must ignore erasure anyway, so the permanent fields stay right. |
| Buffer the key's new events | Unbounded for a busy key. |
| Fetch them in further rounds | Never ends for a busy key. |
| Buffer 1 MiB, and fetch what overflows | Chosen. |

An index cannot say where the rebuilt row will be, so queries of it must wait. `ReadAt` calls its function once and
cannot know what that reads; `ReadRows` records it, and calls again.

Wrong guess: that the shard's goroutine could store the results. `OnReadable` runs on it and may read the hidden row. So that
goroutine lends the table to the workers while it waits. For the same reason, an attester waits for the workers and not for
the rows: a row whose history is already compacted needs a later tombstone.

Wrong guess: that a table which has met a stub may rebuild in place, since it serves nothing then. A live view that lags
meets stubs too; the model test with paused histories hung on that.

## Bulk erasure

500 full tombstones took consecutive positions, and every later event waited for all of them. The client now sends 100,000 targets a second.
`chainlog bench --rate 40000 --writers 2000 --warmup 2s --duration 16s --erase-fraction 0.5`, 32 idle cores, three alternating runs:

| | Tombstones, s | Ack p99 during erasure and compaction, ms | Visible p99 of the run, ms | Of its worst second, ms |
|---|---|---|---|---|
| Unlimited | 1.35, 0.51, 0.53 | 844, 246, 235 | 742, 460, 519 | 901, 513, 604 |
| Limited | 5.29, 5.30, 5.36 | 37, 19, 31 | 66, 22, 23 | 119, 59, 34 |

A normal second had about 16 ms. The remaining peaks were not traced. A fair queue in the leader would also cover
clients that use a `Writer` directly; it was not built, since they need the `erase` permission.

## Restart with pending erasure

Each restarted replica compacted before it served, so after a restart of all nodes no view was fed. Reads hide erased content
from the tombstone on, so only a replica that is past the erasure deadline still does that.

## Bulk erasure on two cores

On machines of two cores, visible p99 rose to 1,375 ms. A view needed 6.7 µs for each erased key, in the goroutine that also applies the events, so
100,000 targets a second took two thirds of a core where about one was spare. A deletion follows five pointers in turn: its slot, its record, the last
member of its page, the last record of its slab, and the slots of those two.

| Change | By itself |
|---|---|
| Prefetching only a tombstone's own rows (earlier) | Nothing |
| Prefetching all five, for 32 deletions at a time, in the commit | 7.0 and 6.7 to 3.5 and 3.3 µs of CPU time a key, in alternating runs of 500,000 of a million rows. A fifth of the rest returns memory to the kernel. |
| A rate that falls with the shard's load, which the client reads from its receipts' positions | 40,000 targets a second beside 40,000 events, and 200,000 on an idle shard. With the prefetching, a view needs 0.14 cores instead of 0.67 (computed). |
