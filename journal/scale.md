# The full load on many machines

`docs/scale.md` has the results. This is what limited each step.

| Step | Bottleneck | Evidence | Change |
|---|---|---|---|
| One machine, 14 countries, 3,000 views | CPU | At 3,000/s beside other work, a load average of 650 and 961 receipts/s; no violation | None. It showed only that 42 nodes and 20,000 connections start. |
| 27 machines, one shard | Single links of 26 to 70 MB/s | A stream test between 20 pairs; four streams gave twice as much | Compressed Raft frames, consumers that leave slow sources, catch-up from a follower (`fan-out.md`) |
| The same | Overload collapse in the Writer | 10% over capacity gave a p99 of 9.5 s and 73,000 errors | `client-writer.md` |
| The same | Attesters hashing on every core | A visible p50 of 367 ms in the second of a checkpoint | `view-cost.md` |
| The same, restart | Catch-up streams stayed on the replicas | `fan-out.md` | |
| 238 machines | The busiest leader's packet rate | Its tunnel process at 97% of a core, its node at 2.3 of 8 cores | Dedicated machines took ack p99 from 7.9 s to 1.0 s. Not solved. |
| 1,000 machines | One core for a view of the busiest shard and its tunnel (inferred; not profiled) | Those views 0.1 to 8 s behind at the median, the shard's ack p50 51 ms | None |
| 29 machines, one shard | The relay tree overloaded single links, and formed too late | A visible p99 of 2.2 s | A fixed fan-out with one stream to each machine (`fan-out.md`) |
| The same | Dips of a link's throughput, and a follower that trails | A trace of each hop | Standbys (`fan-out.md`) |
| The same | Snapshot uploads | The attesters' machine 1.6 s behind after a checkpoint | Paced uploads (`view-cost.md`) |
| 68 machines, three countries at full size | Receipts | Ack p99 of 158 and 172 ms on the two busiest shards. On one country's small shards, events were visible 20 ms before their receipts arrived; its writers' machines were up to 72% busy. | |

## Wrong guesses

- That touching a machine's memory before a run would help, because a first touch costs 18 µs a page. The views took 7% less CPU, but both runs that followed it directly had receipts that stalled for over 130 ms.
- That a machine which loses 20 to 55% of its CPU time to the hypervisor could be found beforehand. With every core busy, none of 37 lost over 1%; under the real load, three lost 16 to 22%. The loss mostly stays with the same machines from run to run. Its cause is unknown.
- That a 4-core machine could run 7 node processes of quiet shards for little. Each has its own WAL and peer connections, and the machines were 84% busy.
- That the tail latency of mid-sized shards came from the views. It fell when fewer streams crossed the tunnel.

## Not solved

- A writer with one event in flight costs the leader a packet each way. Only the leader takes appends, so one machine's packet rate caps a shard. Followers or gateways that batch appends toward the leader would divide that cost, for one more hop.
- A saturated shard recovered slowly from a fault, with an ack p99 of 12 s. `failover-under-load.md` removes two causes on one machine; the run on many was not repeated.

## Runs that did not count

- In one run on 238 machines, a country's clients reached a node of the previous cluster, which was still running. They refused its registry, as they should, and that country is missing from the run. Its figures appear only in the table above and in `fan-out.md`.
- In another, the start time had passed before the launch, so most faults came after the load. Only its marker search is reported.

## The promise check on separate machines

3 nodes, 2 views and 4 recorders on their own machines, 3,600 appends/s on 3 shards for 200 s, with erasure, compaction and forged entries. Faults: power loss on one node, then on all; a partition, a one-way partition, and all three apart; a disk capped at 10 operations a second; a pause; a machine replaced with an empty disk; one more power loss.

| Commit | Saved | Deliveries checked | Violations |
|---|---|---|---|
| Before the speed work on the node | 721,218 | 15.3 million | 0 |
| `fa18259`, at 3,000 appends/s for 220 s | 661,285 | 14.1 million | 0 |
