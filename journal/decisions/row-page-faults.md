# Page faults of the row store

**Problem.** At the full load, the machines whose views lagged most took 17,000 to 40,000 page faults a second, and a first touch had cost 18 µs on such machines.

## Where the faults are

`internal/tools/viewbench` counts them. Linux also counts a page that is populated ahead. These are single runs of 8709d7a4's store, for each event:

| Workload | Live | 4,000 behind | 40,000 behind |
|---|---|---|---|
| Every key has its row | 0.008 | 0.007 | 0.019 |
| Half of the events create a row | 0.119 | 0.110 | |

A new row of 880 bytes needs 0.22 pages, so new rows explain nearly all of the second line. Growing the file took 3.9% of that view's CPU time, and other faults 0.8%.
The full load's views started empty, and 0.05 faults an event on a typical machine fits that. A save also allocates a page of the page cache for each 4 KiB, and the slowest machines were the ones that wrote:
[save-budget.md](save-budget.md).

## What a page costs

A C program allocated and wrote 128 MiB in steps, on a busy virtual machine. µs of CPU time a page, the median of three runs:

| Step | 4 KiB | 16 KiB | 64 KiB | 256 KiB | 1 MiB | 4 MiB |
|---|---|---|---|---|---|---|
| tmpfs: `fallocate` and `MADV_POPULATE_WRITE`, as the store does | 6.1 | 3.6 | 2.7 | 2.8 | 2.6 | 2.7 |
| tmpfs: only `MADV_POPULATE_WRITE` | 5.1 | 3.2 | 2.9 | 2.9 | 3.3 | 3.5 |
| tmpfs: `fallocate`, then a fault for each page | 5.6 | 4.2 | 3.8 | 4.2 | 4.2 | 4.5 |
| Private: a fault for each page | 1.3 | 1.2 | 1.2 | 1.3 | 1.3 | 1.2 |
| Private: `MADV_POPULATE_WRITE` | 2.0 | 1.5 | 1.2 | 1.2 | 1.2 | 1.2 |

Wrong guess: that large units would help. Large slabs already grew by 64 KiB, and nothing is gained above that. Only small slabs, which grew by a 32nd, paid for single pages.
Another goroutine could touch pages ahead, but that saves no CPU time. It was built [later](#blocks-allocated-ahead), for a view with a spare core.

## Changes

The only cheaper page is one that is not allocated. A shard of steady size removes up to 0.7% of its rows at a checkpoint, with a retention of a day, and returned those pages only to fault them in again.

- A slab keeps unused pages up to a 32nd of its size, or 64 KiB as before. They are zero.
- A slab grows by a quarter of its size, up to 64 KiB.

`TMPDIR=/dev/shm go test ./internal/snapshot/rowstore -run '^$' -bench 'CreateRows|Turnover'`, two alternating runs on a busy machine, in ns a row:

| | Create 5,000 rows | 50,000 | 500,000 | Replace 1% of 1.44 million | Its faults a row | Its MB |
|---|---|---|---|---|---|---|
| 8709d7a4 | 3,184, 2,957 | 2,659, 2,490 | 2,343, 2,409 | 3,383, 3,231 | 0.096 | 1,330 |
| [Slots in steps of 64 bytes](payloads-in-rows.md) | 2,755, 2,693 | 2,037, 2,174 | 2,046, 2,344 | 3,599, 3,515 | 0.217 | 1,388 |
| With both changes (853bfb45) | 2,343, 2,353 | 1,836, 1,868 | 1,847, 2,160 | 3,090, 2,753 | 0.004 | 1,390 |

The larger step gives the first three columns' gain, and the kept pages the next two. Without those, the fewer and larger slabs would have doubled the faults of a steady shard.

A growing table still takes 0.24 faults a row, which is its memory. No machine with 18 µs a page was available for these runs.

## Blocks allocated ahead

Profiles of nine views on three separate machines (dc62ca92, 40,000 events/s, a growing table) had 1,800 faults a second in each view. Growing the row file took 5% of their CPU time, about 17 µs a page.
All of it was on the goroutine that applies entries, and was a seventh of that goroutine's time. That goroutine bounds the rate of catching up.

| Option | Result |
|---|---|
| Keep `fallocate` on the writer, and fault the pages in on another goroutine | No gain. Wrong guess: that `fallocate` does not touch a page. On those machines it had 86% of the time, and `MADV_POPULATE_WRITE` 12%. |
| `fallocate` on other goroutines | It holds the file's lock, so the writer's own calls would wait. Not built. |
| **Four free blocks are faulted in by other goroutines, and then `fallocate`d, which only reports errors** | Chosen, for a slab's fifth block and later ones. |

`BenchmarkCreateRows/500000` in a tmpfs on four cores, three alternating runs: 1,875, 1,889 and 2,051 ns a row before, and 1,538, 1,494 and 1,511 after. The faults are the same 0.24 a row, and a page cost about 2.5 µs here.
At 17 µs, the writer would have spent 4 µs a row on them; no such machine was measured with the change.

The cost is 1 MiB for each large shard, and up to 256 KiB for each slab of over 1 MiB. The file's format is unchanged: a prepared block is free, and a start releases its pages.

## The Go heap

`internal/tools/viewbench` at dc62ca92, where every key has its row, in faults an event: 0.006 live, 0.003 at 4,000 events behind, 0.017 at 40,000 and 0.048 at 200,000.
So the scavenger causes next to none in a steady state, and the others come with the backlog's own growth. Nothing was changed for them.
