# One shard and one country on separate machines

These series preceded the runs of two countries in [Many machines](../../docs/scale.md). No run had a violation or a failed append.
Except for `85b67b1`, `4752769` and `98850bf`, their commits are development versions of `c66c6c6`.

## Method

| Role | Machines |
|---|---|
| Nodes | 3 of 8 cores |
| Writers, with 3,200 connections | 6 of 4 cores |
| Views | 96 of 2 cores, one view each |

The load is the busiest shard's: `--rate 40000 --writers 3200 --keys 1440000 --warmup 10s --duration 60s`. Times are in ms, with a clock error of up to 9.

The machines are virtual, with AMD EPYC cores that other tenants share. Their network is a tunnel in user space, which takes about half a core on a view's machine.
A round trip takes 2 ms when idle, and one TCP stream carries 26 to 260 MB/s. A few machines lose up to a third of their CPU time to the hypervisor, and that decides the tails:
one such view sets the visible p99, and one such node the ack p99. The *floor* is a program that only moves and hashes the same bytes in stripes, with no commit before them.

## Steady load

The median of three runs, with the worst in parentheses. Each block had its own machines, so compare only within a block. The first block's runs alternated.

| Commit | Ack p50, p99 | Visible p50, p99 | Delivery p99 | Views' cores |
|---|---|---|---|---|
| `85b67b1`, whose writers share clients and verify no receipt | 70 (114), 513 (578) | 308 (2,337), 2,840 (8,298) | | 66 |
| `2576bd4` | 28 (39), 55 (98) | 58 (69), 143 (238) | 73 (109) | 53 |
| The floor | | 23 (24), 81 (83) | 21 (22) | |
| | | | | |
| `bfbee32`. A node lost 0.8 to 1.2 cores. Two of the runs skipped the comparison of receipts with the log. | 29 (35), 89 (93) | 73 (73), 387 (610) | 102 (102) | 55 |
| The floor, one run | | 20, 62 | 19 | |
| | | | | |
| `016f644` with only 16 views, one run without that comparison. No node lost over 0.2 core. | 14, 34 | 37, 251 | 61 | 10 |

At `bfbee32`, the slowest views stalled for up to 1.5 s when their relaying traffic rose. A later change to the choice of relays addresses that, and is not measured here.
[The journal](../decisions/striped-fan-out.md) has every series.

Two runs at `4375198` had 198 views on 198 machines. One writers' machine lost 1.2 and 2.1 of its 4 cores.

| Run | Ack p50, p99 | Visible p50, p99 | The median view's p50 |
|---|---|---|---|
| First | 21, 1,331 | 209, 1,726 | 43 |
| Second | 23, 254 | 223, 854 | 42 |
| The floor, between them | | 117, 556 | |

## The busiest country

`bench plan --only-countries nl --shard-count 200 --rate 250000 --writers 20000 --keys 9000000 --views 435 --warmup 5s --duration 20s` gives 15 shards, 49,668 events/s, 3,984 connections
and 47 views, 19 of them on the busiest shard. The views had eight machines of 4 cores. Runs alternated, and in each a node lost 1.1 to 3.0 cores.

| Commit | Ack p50, p99 | Visible p50, p99 | Delivery p99 | Views' cores |
|---|---|---|---|---|
| `4752769`, with the append path of `c66c6c6` | 47 (56), 153 (396) | 90 (2,809), 375 (5,439) | 367 (4,776) | 16.6 |
| `98850bf` | 44 (61), 280 (578) | 86 (108), 451 (548) | 363 (519) | 16.2 |

Under this load a round trip between replicas takes 6 to 23 ms, which accounts for most of a receipt. [The journal](stages-on-separate-machines.md) has each stage.

In one run at `98850bf`, 17 views of 1.44 million rows restarted with empty disks. Half served after 37 s and all after 44; the load ended after 30.
Meanwhile ack p99 was 286, and serving views fell up to 8.3 s behind.

## Faults

Two runs each, of 20 and 30 s, at `17eeed0` or shortly before, without the check of receipts.

| Fault | Longest receipt gap | Visible p99 in the worst second | `recovery_ms` |
|---|---|---|---|
| The leader is killed | 247, 343 | 791, 891 | 2,090, 1,110. The second run was slow again from 4 to 8 s. |
| The leader is paused for 2 s | 296, 189 | 1,004, 680 | 3,730, 3,740 |
| Four views, two or three of them relays, are paused for 3 s | 22, 52 | 213, 172 in the other views during the pause. Seconds before it reached 302 and 257. | |

While half of the keys were erased in 8 s and compacted in 21 s, ack p99 was 64 and visible p99 1,375 (one run at that commit, before erasure slowed down with a shard's load).

## Restart of the views

94 views of 1.44 million rows restart together under the load, with `--history-factor 1 --restart-views`. Single runs, at `bfbee32`.

| Start | Rows loaded | Serving | Other |
|---|---|---|---|
| With their caches | Half after 8.3 s, all after 27 s | Half after 15 s, all after 47 s | Replicas sent 2.7% of the bytes. Ack p99 was 295. Views that served again were up to 11 s behind, and 280 of the writers' reads failed. |
| With empty disks | 33 to 57 s | 37 to 82 s | **These are only the 6 views that had reported** when the run was ended. The load stopped at 75 s. |

[Earlier runs](../decisions/catch-up.md#on-96-machines) on other machines were faster with caches, and slower without. Keep the views' caches across deploys, and restart a busy shard's views in groups.
