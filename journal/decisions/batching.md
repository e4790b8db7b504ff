# The size of a batch

## Problem

At 40,000 events/s the median receipt took 8.7 ms, against 3 ms for a lone append. A leader allowed two batches in flight, and a
third only at 256 KiB, so a batch held about 95 entries. Every stage takes time in proportion to that number, and a longer round trip
makes the next batch larger. The loop multiplied each slowdown of the host.

Medians in the leader, in ms, one run each:

| Rule | Batches a second | Wait for a batch | Signatures | Replication and apply | Delivery | Receipt, at the writer |
|---|---|---|---|---|---|---|
| Two in flight | 425 | 0.96 | 0.60 | 3.5 | 0.61 | 8.7 |
| Each further batch 16 KiB larger | 1,400 | 0.26 | 0.20 | 2.0 | 0.27 | 4.8 |

## Options

`chainlog bench --rate 40000 --writers 2000 --warmup 2s --duration 4s`, alternating, while other work used 3 to 18 cores:

| Rule | Visible p50, each run | p99 | Nodes' cores |
|---|---|---|---|
| Two in flight | 6.5, 11.0, 10.7 | 12.8, 25.5, 23.2 | 5.6 to 6.6 |
| Steps of 16 KiB | 3.8, 4.1, 6.8 | 12.1, 10.1, 20.1 | 8.3 to 8.8 |
| Steps of 8 KiB | 3.6, 5.9, 8.6 | 9.6, 13.8, 24.2 | 8.2 to 8.6 |
| Steps of 4 KiB | 2.7, 7.4, 11.7 | 11.6, 22.4, 45.3 | 7.5 to 9.2 |
| Three in flight, in an earlier series | 7.5, 12.0 | 14.1, 20.8 | 6.3, 6.8 |
| Five in flight, in that series | 3.9, 10.2 | 15.2, 19.7 | 7.1 |

Steps make the size grow with the square root of the entries in flight. A quiet shard is unchanged, and a saturated one reaches 512 KiB.
A fixed depth would have to suit one round trip. 16 KiB costs a third more CPU at this rate for half the latency, and smaller steps
gained nothing that the noise did not hide. The replica had a second rule of the same kind, which is gone.

## The tail

The worst runs are the host's. The benchmark now reports the cores' wait for the hypervisor. On an otherwise idle machine, one binary gave a
visible p99 of 13.6 and 15.7 ms with at most 0.1 core stolen, and 658 ms with 17. On a quiet host, what remains are syncs of 5 ms behind
other writes to the shared disk, and the leader's garbage collections, which delay about 15 ms of each second.
`GOGC=2000` in every process gained nothing beyond the noise.

## A Writer's hold

A Writer held further entries while one was in flight and queues added over 25 ms. That doubles the latency of the held entries, and at
12 events/s a connection saves few requests. The threshold is now 100 ms. Its effect at full scale was not measured.

The wipe of the log delayed all three nodes' syncs by 50 to 65 ms in two runs of four. Removed files were already freed in steps, but the
unused ends of recycled ones were cut at once. Both now share one function, which also pauses after each step. In a probe with three
processes that each free 192 MiB, a concurrent sync took 18 ms at the median without steps, 1.2 to 2.1 with them, and 0.2 with the pauses.

A wipe also stopped a node's log for 134 to 158 ms in three runs of four. It removes the recycled spare files and then starts a new file,
and a routine drop that was queued meanwhile came before the creation of a spare. The spare is now created first. The next five runs, with
no core stolen, had a visible p99 of 5.8 to 8.9 ms and a longest receipt gap of 11 ms; the four before had 7.4 to 85 ms and 138 ms.

**Stalls during a garbage collection** ([causes found later](garbage-collection.md#the-stalls-of-50-to-200-ms)). In about one run of four, one process stands still for 50 to 200 ms, with no steal to speak of.
Each of the four stalls that were logged ended with a collection of that process, whose own pauses were about 1 ms. An execution trace of
a fifth, of 62 ms, showed some 20 goroutines that the runtime counted as running for 12 to 60 ms without progress, right after the
collection had woken all processors. I infer that the guest's kernel queued those threads on a few cores, but did not confirm it. A node and
a view each collect about once in 1.3 s at this rate. No fix was built.

## Pacing by measured latency

The rebuilt commit path (`commit-path.md`) spaced proposals by a fixed 5 ms, which suits a round trip of 4 to 12 ms between nodes. On one
machine it doubled the latency. Now the leader spaces proposals by half of its mean time from a proposal to its commit, and each replica spaces its
bundles by an eighth of their time to the apply. A slow network, a slow disk and a saturated processor all make batches grow, and the wait stays a fixed
share of a latency that the entries have anyway. Samples are capped at 12 ms, so the loop of the first section ends at an interval of 6 ms.

`chainlog bench --rate 40000 --writers 2000 --warmup 2s --duration 4s` without AVX-512, three alternating runs, in ms:

| Rule | Ack p50 | Visible p99 | Nodes' cores |
|---|---|---|---|
| Commit 85b67b1, with shared clients and no proofs | 5.7, 4.3, 3.8 | 47.4, 15.4, 10.6 | 6.6 to 7.8 |
| Fixed 5 ms | 12.0, 10.5, 10.9 | 39.8, 22.4, 24.2 | 5.8 to 6.4 |
| Measured (chosen) | 6.7, 5.7, 5.3 | 20.3, 16.7, 15.4 | 9.1 to 9.7 |

A second series, with `--shared-client`, changed one thing at a time:

| Change | Ack p50 | Visible p99 | Cores of nodes, writers |
|---|---|---|---|
| Commit 85b67b1 | 5.0, 3.9, 4.1 | 35.0, 11.1, 20.3 | 7.0, 2.8 |
| None | 5.3, 5.1, 4.9 | 18.5, 15.4, 17.7 | 9.8, 4.3 |
| A quarter of the latency for proposals, and 1/32 for bundles | 4.9, 4.8, 5.2 | 16.4, 16.0, 16.7 | 11.7, 4.8 |
| The whole latency for proposals | 5.6, 5.4, 5.7 | 14.1, 13.8, 16.2 | 8.6, 4.2 |
| No sleep in the poller (chosen) | 5.3, 4.7, 4.9 | 14.9, 13.3, 13.9 | 9.7, 4.6 |
| No heap ballast in the nodes | 5.4, 4.9, 4.9 | 14.7, 13.6, 12.4 | 9.5, 4.3 |
| A ballast of 512 MiB in nodes, writers and views | 6.6, 5.0, 5.2 | 31.7, 18.5, 19.1 | 10.3, 4.6 |

The whole latency would suit this machine as well as half of it, but would mean 6 to 12 ms between proposals on separate ones.
I expected rarer collections to shorten the tail. They lengthened it, probably because a new process first touches each page of the larger heap.

At the maximum rate, no pacing of proposals gave 282,000 to 294,000 events/s against 267,000 to 285,000 on one shard, and 253,000 to 272,000 against
249,000 to 262,000 on 16. That is the price of the rule in a closed loop.

[One wait on the append path](append-path.md) replaced the waits that this entry describes.
