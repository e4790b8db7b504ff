# The full load on many machines

These runs predate the striped fan-out. Their results are at the end. This is what limited each step.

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

## Results

The full load has 14 countries, 200 shards, 20,000 writer connections, 3,000 views and 250,000 events/s. Each figure is from a single run.

### Machines

All are virtual, with AMD EPYC cores that other tenants share, and 4 GiB of memory for each core. About one in twelve loses 20 to 55% of its CPU time to the hypervisor under this load.

| Cluster | Nodes' machines | Writers' machines | Views' machines | Commit |
|---|---|---|---|---|
| 192 | 9 of 8 cores, 36 of 4 | 36 of 4 cores | 111 of 8 cores | `667f320`, with `max_leader_streams` 600 |
| 238 | 9 of 8 cores, 78 of 4 | 35 of 4 cores | 116 of 8 cores | `fa18259` |
| 1,000 | 24 of 4 cores, 144 of 2 | 42 of 2 cores | 790 of 1 core | `fa18259` |

Both commits predate the present batching, and receipts that do not wait for the leader's own disk. Those halved the latency on one machine, and were not measured at this size. `fa18259` had no gateways or standbys, and its relays formed their tree only under load. Its figures appear where a run was not repeated.

The network is a tunnel in user space, slower than a real one. A round trip takes 1 to 5 ms, and one TCP stream carries 26 to 260 MB/s, depending on the pair. The busiest shard needs 24 MB/s compressed. The egress budget was the default on 192 machines, 60 MB/s on 238, and 40 MB/s on 1,000.

### Steady load

| Machines | Shards | Acknowledged/s | Ack p50, p99 | Visible p50, p99 | Clock error |
|---|---|---|---|---|---|
| 192, for 15 s | All | 250,100 | 26, 179 ms | 46, 262 ms | 5 ms |
| | The busiest, with 200 views | 40,002 | 35, 131 ms | 92, 198 ms | |
| | The second, with 200 views | 21,482 | 30, 192 ms | 80, 243 ms | |
| | The third, on nodes of 4 cores | 14,319 | 86, 302 ms | 161, 481 ms | |
| 192, offered 125,000/s | The busiest | 21,288 | 51, 146 ms | 101, 189 ms | |
| 1,000, offered 125,000/s | All | 124,968 | 15, 251 ms | 35, 9,657 ms | 25 ms |

The full load had no error, and no violation in 6.8 million receipts and 3,000 digests. 173 of its 200 shards had a visible p99 within 150 ms. The views took 358 cores, and the writers 23.

Receipts take most of the p99. The third shard's nodes were about 80% busy, with half a core each in the tunnel, and one of them lost 13% to the hypervisor. Halving the rate did not speed up the busiest shard's receipts; the cause is not known. On 1,000 machines, each view of that shard had one core for itself and its tunnel, and many fell seconds behind.

### Faults

One 30-second run on 192 machines at the full load had a 30-second append timeout. Results were collected in full for 11 shards with half of all events, the busiest among them. The collected results have no error, and no violation in 5.9 million receipts and 1,860 digests.

![The busiest shard's latency through a paused leader and a power loss](scale-latency.svg)

| Fault | Machines | Affected shards | Their longest receipt gap | Their visible p99 |
|---|---|---|---|---|
| The busiest shard's leader is paused for 650 ms, about 300 ms past the election | 192 | 1 | 434 ms | 1.9 s in the worst second; under 0.4 s after 6 s |
| 15 machines lose power for 3 s, one replica of every shard | 192 | 11 measured | At most 434 ms | 1.1 s on the busiest until the run ended, 3 s after their return |
| One country's nodes are cut off for about 4 s | 238 | 14 | 4.4 s | 6.1 s |
| Two of three replicas are cut off for about 4 s | 238 | 7 | 5.2 s | 5.0 s |

The [promise check](../../test/promises/README.md#on-separate-machines) ran at 3,000 appends/s on 3 shards. Each run had power loss on one node and on all, partitions (one-way ones too), a slow disk, and machines replaced with empty disks.

| Commit | Machines | Also | Receipts | Deliveries | Violations |
|---|---|---|---|---|---|
| `1377e30` | 13, with 5 nodes and 6 views | A shard of 5 replicas, gateways, paused leaders, faulty views | 1,016,172 | 16.2 million | 0 |
| `c597bac` | 4, with 3 nodes | Power loss while a disk is slow, a paused leader, 2 views | 1,000,437 | 9.7 million | 0 |
| `9abb26d` | 4, with 3 nodes | Power loss while a disk is slow | 510,315 | 4.2 million | 0 |

On 238 machines, an event with a marker was appended in each country. A search of all data directories found each marker on its own shard's three replicas and nowhere else.

### A slow replica

One run at `c597bac` had 3 nodes and one client machine of 4 cores each, 10,000 events/s on one shard, and 2 views. Each fault of a follower lasted 5 s, three times. The table has the median and the worst of the per-second p99, in ms. No append failed, and the longest receipt gap was 58 ms.

| Fault | Ack | Visible |
|---|---|---|
| None | 14 (65) | 19 (148) |
| A follower sends 100 ms late | 17 (55) | 21 (274) |
| A follower's disk makes 10 operations a second | 16 (55) | 21 (326) |
| A follower is killed | 14 (39) | 22 (159) |
| The leader's disk makes 10 operations a second, for 8 s | 66 (113) | 124 (1,499) |

The slow leader handed over after 2 s. It was the views' source, and they took 1.5 s to leave it once it had stopped applying.

### Restart of the views

All views that do not attest start together with empty caches, under load. Payloads have 100 bytes. A row holds its last payload, so 700-byte payloads would make a snapshot about three times as large; that was not measured.

| Measure | 2,600 views on 238 machines, 9 million rows | The busiest shard alone: 76 views on 12 machines, 1.44 million rows, at `005a83f` | Requirement, goal |
|---|---|---|---|
| Until all serve | 43.7 s; half after 7.7 s | 36 s; half after 19 s | 60 s met; 15 s missed |
| Sent by replicas, of all that views received | 6.9% (38 GB of 545 GB) | 4.6% | Under 5% |
| Ack p99 during the restart | 584 ms; 58 to 174 ms in each second before it | 51 ms, as before it | Under twice normal |

### Bulk erasure

Half of a million keys were erased on one shard at 40,000 events/s, with 78 views on 12 machines. The tombstones took 0.8 s and the compaction 4.5 s. From the receipt, the visible p99 was 1.2 to 2.2 s on 11 machines; the twelfth lost 55% of its CPU time and was 20 s behind throughout. It was not measured at the full load.
