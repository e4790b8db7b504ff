# A slow replica is treated like a dead one

## Problem

A replica gives a receipt only once it has applied the entry. At 25,000 events/s, a follower with a fifth of its CPU failed 8% of all
appends, where a dead one failed none. Its pongs and late results kept its writers, and each late result lengthened their timeouts.

## Options

| Option | Result |
|---|---|
| Each Writer races a second copy whenever a receipt is late | Not built. A Writer cannot tell a slow replica from a slow shard, so one stall costs a handshake and a duplicate for every writer, which [once collapsed a shard](../handshakes-prolonged-a-failover.md). It does nothing about a slow leader. |
| A replica compares its applied index with the commit index | Not built. Behind a slow link it does not know the commit index. |
| A slow replica refuses entries | Not built. A writer that reaches only that replica would fail, so the verdict is advice. |
| Peers measure the delay of pings and head signatures, and return their verdicts in pings | Chosen. It needs no new message, and earlier releases ignore the flags. |

A Writer that is told to move opens the other stream first. It then closes the slow one, which ends its attempts as unknown, and resends
the same bytes. That is the path of a broken connection, so no outcome changes, and only one connection has attempts in flight.
Without a verdict, it does the same once its oldest attempt has waited 3 s. Its timeouts now follow an estimate that grows more
slowly than a backlog's delay, in place of the latest latency.

Three budgets keep this from amplifying an overload: only a minority is treated as slow, a successor must not have been slow within
its hold time of 2 to 32 s, and each move doubles a Writer's timeouts until a receipt is timely.

The rule that a leader's disk may delay receipts for 1 s remains. A stalled log can hold back a membership change without any late signature.

## Wrong guesses

Each was measured with a leader whose link carried 80 Mbit/s for 7 s.

| Guess | What happened | Change |
|---|---|---|
| Declining the leadership makes a slow leader hand over. | A transfer waits for a follower that has caught up, and none could. 26,000 appends failed. The other follower was also still in its hold time, which voided the verdict. | The followers elect a successor, and ignore the slow leader meanwhile. Only nodes that are slow now void a verdict. |
| Ping delays, like signature delays, should be relative to the latency of appends. | The slow leader raised that latency, and so its own limit. 60,000 appends failed. | A fixed 100 ms. None failed. |
| The followers can wait for the leader's own verdict. | It crosses the slow link. In the simulation, appends took up to 1.7 s. | Pings name a late third node. At most 0.75 s in six runs. |

## Measurements

1,000 writers append 25,000 events/s to three nodes of one core, which are then about 80% busy. Each row is one run, on a machine whose disk
was shared with other work. The ack p99, in ms, is that of the appends scheduled in each period of the fault.

| Fault | Failed | First second | Second | Third | Rest |
|---|---|---|---|---|---|
| A follower is killed, at 40d2ae6 | 0 | 486 | 244 | 102 | 119 |
| The leader is killed, at 40d2ae6, 4 s after that follower's return | 0 | 2,318 | 1,863 | 1,130 | 277 |
| The leader has a fifth of its CPU | 0 | 1,983 | 1,280 | 471 | 268 |
| The leader's disk writes 10 MB/s | 0 | 586 | 295 | 1,321 | 551 |
| The leader's link carries 80 Mbit/s | 0 | 1,321 | 880 | 345 | 295 |
| The leader gets no packet from one follower | 0 | 1,321 | 517 | 295 | 268 |
| A follower has a fifth of its CPU | 0 | 1,750 | 937 | 304 | 304 |
| A follower gets no packet from the leader | 0 | 1,203 | 457 | 163 | 277 |
| A follower's disk writes 10 MB/s, with the first version of the rule | 0 | 135 | 1,644 | 1,280 | 403 |

The aim was a p99 under twice that with a dead node, from 1 s on. A slow follower misses it against this control, which ran on a quieter
machine: the verdict takes about 0.5 s, and its writers then need handshakes and receipts for duplicates.

With the machine overloaded by other work, the p50 was 0.5 to 1.9 s before any fault. A follower's slow CPU or disk then failed no append, and the run
with the cut failed 327, of which 187 preceded it. The effect on a saturated shard's maximum rate was not measured.
