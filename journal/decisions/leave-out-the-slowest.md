# Leave out the slowest replica

## Problem

At the full load, two nodes of the busiest country had a round trip of 4.7 ms, and 13 to 15 ms to the third. A receipt took 89 ms.
[The earlier rules](slow-replicas.md) saw only delays from 100 ms on. A slow replica delays more than its own writers: as the leader it is in every commit,
and as a follower it sends bundles for which the other follower's appends wait.

With a leader that ran for 10 ms in every 50, at 6,000 events/s on four cores, the ack p50 went from 4 ms to 38–233 at 8709d7a4, and the leader stayed.
With the starvation rule of 28c88f28 it was 31 to 47 ms for six seconds, because that rule waited for appends of 100 ms.

## Decision

One signal, a node's delay as a peer measures it, and one score for each link. `internal/server/replica/slowness.go` has the rule.
It replaces the wakeup timer and the stall percentage with their four thresholds, timely links, the typical latency, and the late nodes in pings.

| Option | Result |
|---|---|
| Lower the 100 ms of a late link | Not built. A machine that is stopped half of the time has no delay in half of its pings, so it is never late for four ticks in a row. |
| Compare moving averages | Not built. One stall of 200 ms stays in the average for a second. With equal noise, the means of a second differ enough for a verdict every few minutes, by calculation. |
| Compare the latency of receipts at each replica | Not built. A replica without writers has none, and a slow leader raises all three. |
| A bounded sum of each tick's excess over twice the majority's delay (CUSUM) | Chosen. A large delay takes few ticks, a small one many, and a single stall too few. The way back to 0 is the hysteresis. |

A leader's own load must not count, or the leadership would circle under saturation. So 50 ms of a node's send queue are free, and 50 ms of any delay while it uses 70% of its cores.
The majority's delay has no such allowance for the CPU. When the two fast nodes saturate, the third is therefore no longer twice as slow, and takes writers again.

**Distance counts.** 28c88f28 subtracted it, so that a healthy follower at 150 ms raised no `slow_replica`. That problem still needs a late link. But a distant replica is now left out:
the path of a writer through it is never shorter than the direct one to the leader. The cost is that an operator cannot make a distant node lead a shard that is written.

**Writers.** A replica that is left out asks 1,000 writers a second to move, and not the usual 100, at which its third of 3,200 would take 10 s. Released clients follow that too.
A Writer compares its own round trips, by the least of five pings, and reports nothing. It does not notice a path that only has jitter, below its ping timeout of 200 ms.

**Catch-up.** The leader sent a returning follower 16 MiB in each round trip, and a catch-up from records took all that its source could send. Both now gain 32 MiB/s on the log,
unless the shard needs that replica. Throttling only while admission reports congestion was not built: that report takes 250 to 500 ms, which is the spike to be avoided.
The cost is a longer time with two copies: at 40,000 events/s, about as long as the outage.

## The model

`TestVerdictsFollowTheMachines` runs real Monitors on modelled machines, for a minute with each seed. With 60 seeds:

| One machine of three | Time to the verdict: median, most |
|---|---|
| Lags by a second | 0.40, 0.5 s |
| Runs a fifth of the time | 0.68, over 1.5 s |
| Is stopped half of the time | 1.1, over 2 s |
| Has a round trip of 14 ms, against 4.7 | 1.5, 4.0 s |

The verdict ends at most 1.9 s after its cause. Five kinds of equal noise gave one verdict in five hours, 0.3 s after the noise began. With two slow machines of three, one of them was left out four times in an hour.

## What failed

| First version | What happened | Change |
|---|---|---|
| Clocks may drift by 1 ms a second | A standing send queue of 30 ms became distance, and the leader was left out after 6 s, in 100 of 100 seeds | 0.1 ms a second. A queue is also at most the round trip, which bounds the error of a corrected clock. |
| The majority's delay is the mean of a link's directions | With two slow machines, one was left out in 100 of 100 seeds | The slower direction |
| A gain is relative to the majority's mean delay | When all three links became 150 to 250 ms long, the leader handed over: reports of the third link are older than a node's own samples | Relative to its latest delay too |
| Other nodes' noise raises the score that a slow link has to lose | Two slow nodes of five returned only after 5 s | It raises only the score that starts a verdict |
| Every link is compared with the fastest majority | [A slow leader of five found all its followers slow](../bugs/slow-leader-of-five-kept-its-leadership.md) | With its own observer's delay to a majority |
| A Writer sends its five pings back to back, and the limit is 10 ms | Each run at 40,000 events/s had a second with an ack p50 of 13 to 72 ms, against 7, about 10 s after the writers' first check. The likely cause, not isolated: the pings fell into step with the node's rounds, which a new stream's first request skips, so all Writers moved together | Random spacing and start, 20 ms, and the first ping does not count |

Sixty seeds of `TestSlowLeaderWithoutASuccessorKeepsIssuingReceipts`, in place of its three, showed an older fault. Over a round trip of 300 ms a transfer timed out just before its
target campaigned, so the election failed, and 9 of 300 runs had a receipt gap above 5 s (11 with the new rule). The timeouts of a transfer and of its election now include the measured round trip,
and none of 120 runs of the three affected cases has such a gap.

[Real processes](../measurements/slow-and-returning-replicas.md) have their own entry.
