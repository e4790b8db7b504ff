# The full load on many machines

`docs/scale.md` has the results. This is what limited each step.

| Step | Bottleneck | Evidence | Change |
|---|---|---|---|
| One machine, 14 countries, 3,000 views | CPU | At 3,000/s beside other work, a load average of 650 and 961 receipts/s; no violation | None. It showed only that 42 nodes and 20,000 connections start. |
| 27 machines, one shard | Single links of 26 to 70 MB/s | A stream test between 20 pairs; four streams gave twice as much | Compressed Raft frames, consumers that leave slow sources, catch-up from a follower (`fan-out.md`) |
| The same | Overload collapse in the Writer | 10% over capacity gave a p99 of 9.5 s and 73,000 errors | `client-writer.md` |
| The same | Attesters hashing on every core | A visible p50 of 367 ms in the second of a checkpoint | `view-cost.md` |
| The same, restart | Catch-up streams stayed on the replicas | `fan-out.md` | |
| 238 machines | The busiest leader's packet rate | Its tunnel process at 97% of a core, its node at 2.3 of 8 cores | Dedicated machines took ack p99 from 7.9 s to 1.0 s. Gateways (`connections.md`) divide the packets: the leader of 3,215 writers keeps 618. |
| 1,000 machines | One core for a view of the busiest shard and its tunnel (inferred; not profiled) | Those views 0.1 to 8 s behind at the median, the shard's ack p50 51 ms | None |
| 29 machines, one shard | The relay tree overloaded single links, and formed too late | A visible p99 of 2.2 s | A fixed fan-out with one stream to each machine (`fan-out.md`) |
| The same | Dips of a link's throughput, and a follower that trails | A trace of each hop | Standbys (`fan-out.md`) |
| The same | Snapshot uploads | The attesters' machine 1.6 s behind after a checkpoint | Paced uploads (`view-cost.md`) |
| 68 machines, three countries at full size | Receipts | Ack p99 of 158 and 172 ms on the two busiest shards. On one country's small shards, events were visible 20 ms before their receipts arrived; its writers' machines were up to 72% busy. | The load generator's many sleeping schedulers held its processors. With the runtime's timers, two pairs of runs on one machine went from an ack p50 above the visible p50 to one 1.1 to 1.5 ms below it. |
| 192 machines, the full load | Receipts again | Ack p99 179 ms of a visible 262. At `fa18259`, 238 machines had 3,269 and 6,469 ms, and 7,834 errors. | |

## Wrong guesses

- That touching a machine's memory before a run would help, because a first touch costs 18 µs a page. The views took 7% less CPU, but both runs that followed it directly had receipts that stalled for over 130 ms.
- That a machine which loses 20 to 55% of its CPU time to the hypervisor could be found beforehand. With every core busy, none of 37 lost over 1%; under the real load, three lost 16 to 22%. The loss mostly stays with the same machines from run to run. Its cause is unknown.
- That a 4-core machine could run 7 node processes of quiet shards for little. Each has its own WAL and peer connections, and the machines were 84% busy.
- That the tail latency of mid-sized shards came from the views. It fell when fewer streams crossed the tunnel.

## Not solved

- Receipts on the largest shards take 30 to 86 ms at the median, over round trips of 3 ms. At half the rate the busiest shard's median rose from 35 to 51 ms, so it is not queueing for CPU alone. A forwarded entry waits for a batch twice, and a Writer that sees 25 ms of queueing holds its next entry for a receipt; either could sustain itself. Neither was switched off to check, and gateways were never compared with direct streams on one cluster. The closest pair is one shard on different machines: ack p50 16 to 40 ms and p99 50 to 120 without gateways, with the leader's tunnel at 80 to 86% of a core, against 35 and 131 with them.
- Quiet shards are dear. 14 shards with 15,000 events/s in all keep 9 cores busy on three nodes, and no step has over a fifth of the profile. Each proposal costs 14 messages and 3 head signatures, however few entries it has.
- The relay tree is not rebalanced after moves, and its depth reached 7.

## Other runs with the new relay tree

One shard at 40,000/s from 3,200 connections, with 72 views on 24 machines of 4 cores:

| Run | Ack p50, p99 | Visible p50, p99 | Slowest machines |
|---|---|---|---|
| 1, traced | 16, 85 ms | 63, 161 ms | |
| 2 | 31, 91 ms | 138, 665 ms | Two that lost 27 and 37% of their CPU time. The others had a p99 of 91 to 254 ms. |
| 3 | 17, 29 ms | 78, 1,565 ms | One with both attesters, before uploads were paced, and one that lost 19%. The others had 35 to 106 ms. |

With two of its replicas cut off for 3 s, the receipt gap was 3.3 s. Receipts were back to normal 6 s after the heal, when the slowest view was still 3.5 s behind. With 200 views on 30 machines, the time from a receipt to one machine's slowest view had a p99 of 46 to 145 ms; a hop takes about 4 ms at the median.

## Runs that did not count

- In one run on 238 machines, a country's clients reached a node of the previous cluster, which was still running. They refused its registry, as they should, and that country is missing from the run. Its figures appear only in the table above and in `fan-out.md`.
- In another, the start time had passed before the launch, so most faults came after the load. Only its marker search is reported.
- On 192 machines, the restart of the views never started: the power loss had also ended the process that announced each run's start time. In the runs with faults and at half the rate, 27 machines' results were not collected, so only shards with all their results are reported. Those hold neither the country that was cut off nor the one that lost its majority.

## The promise check on separate machines

3 nodes, 2 views and 4 recorders on their own machines, 3,600 appends/s on 3 shards for 200 s, with erasure, compaction and forged entries. Faults: power loss on one node, then on all; a partition, a one-way partition, and all three apart; a disk capped at 10 operations a second; a pause; a machine replaced with an empty disk; one more power loss.

| Commit | Saved | Deliveries checked | Violations |
|---|---|---|---|
| Before the speed work on the node | 721,218 | 15.3 million | 0 |
| `fa18259`, at 3,000 appends/s for 220 s | 661,285 | 14.1 million | 0 |

`promise-check.md` has the later run on 13 machines. It preceded a change of the shards' sync interval, so a shorter one on 4 machines followed at `37d84f6`.
