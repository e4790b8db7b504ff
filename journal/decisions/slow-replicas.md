# A slow replica is treated like a dead one

This entry has the first rule, for delays from 100 ms on, and the starvation rule of 28c88f28. [One score](leave-out-the-slowest.md) has since replaced their
timely links, the timer of 20 ms and the typical latency. Late links, the election of a successor and the hold time remain.

## Problem

A replica gives a receipt only once it has applied the entry. At 25,000 events/s, a follower with a fifth of its CPU failed 8% of all
appends, where a dead one failed none. Its pongs and late results kept its writers, and each late result lengthened their timeouts.

## Options

| Option | Result |
|---|---|
| Each Writer races a second copy whenever a receipt is late | Not built. A Writer cannot tell a slow replica from a slow shard, so one stall costs a handshake and a duplicate for every writer, which [once collapsed a shard](../bugs/handshakes-prolonged-a-failover.md). It does nothing about a slow leader. |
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

## A verdict needs a faster majority

At first a replica was slow if its own links to a majority were late or dead. With one node dead, the one remaining link made both of its ends slow. Each
declined the leadership a tick before or after the other, and for its own hold time, so the leadership moved back and forth. Three starved nodes did the same.
A node cannot tell a dead peer from one that only it has lost, and it did not know the links between its peers.

Each ping now ends with the sender's timely and late links. A replica becomes slow only if a late peer has timely links to the rest of a majority.
`TestLeaderStaysIfNoMajorityIsFaster` lost its leader within 2 s in all 8 runs before, and in none of 12 afterwards.

| Definition of a timely link | Result with three equally delayed links |
|---|---|
| Alive and not late | A handover at the start of the delay, because the report is older than the recipient's own verdict. |
| Within the limit for 200 ms | A handover between delays of 56 ms, which were still late by hysteresis, and 45 ms. |
| Within 25 ms for 200 ms, and until it exceeds 50 ms | None. Chosen. |

Ignoring dead links would have needed no report, but a follower that is cut off from its leader must still pass its writers on.

The report also has the one-way delay of the last ping by the two wall clocks. Both directions add up to the round trip, which is subtracted from the lag of
signatures. A healthy follower at 150 ms had been slow for that lag. The minimum round trip was tried first, and misses a route that becomes longer.

## A starved leader shows no delay

With admission by delay, a leader with a fifth of its CPU was no longer found slow. The windows shrank to its rate, so its pings and signatures stayed within 100 ms.
The shard committed 2,000 to 7,000 of 15,000 events/s while the followers were idle, and the ack p99 was 6.5 s.

| Option | Result |
|---|---|
| Measure jitter in admission, so that the window grows | The p99 was 5.4 s. |
| A lower limit for pings | Not built. A leader that saturates its link or its core delays pings as much, and so would its successor. |
| The scheduler's run delay in `/proc` | Not built. It misses a stopped process and stolen time. |
| The lateness of a timer of 20 ms, times the share of its cores that the process did not use | Chosen. The p99 was 0.31 and 0.38 s. |

A starved node reports its links as late, so the rules above apply unchanged. It stays slow until its timers are punctual, and so does not take back its leaderships between relapses.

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

### With the starvation rule

The same nodes, at 15,000 events/s, with each fault lasting 7 s. The figure is the ack p99 in ms from 1 s on, in one run on a host with a shared disk. No append failed.

| Fault | Follower at 9733fbd | Follower | Leader at 9733fbd | Leader |
|---|---|---|---|---|
| Killed | 158 | 153 | 216 | 230 |
| A fifth of its CPU | 367 | 244 | 6,501 | 260 |
| A disk of 5 MB/s | 753 | 644 | 853 | 801 |
| A link of 40 Mbit/s to the follower, or 50 from the leader | 356 | 277 | 605 | 1,095 |
| A one-way cut | 203 | 216 | 252 | 223 |

A slow disk misses the aim of twice the first row: its delay appears only after a second, and the writers move in the next two. So does the leader's link. A trace at 25,000 events/s showed why:
without its writers the former leader is no longer slow, takes writers again after its hold time, and relapses.
