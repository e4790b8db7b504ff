# Admission by delay

## Problem

Each replica admitted 12 MiB, which is seconds of queue at 100 Mbit/s. Followers then failed their queued bundles after 2 s, writers resent them, and the leader
sent every late bundle again. After an upload of 10 s beside 12,000 live events/s, 84% of the live appends failed, and the shard did not recover.

## Decision

- The window is `rate × (base + target/2) + reserved`, as in FAST TCP. The reserved part is an equal share of the node's commit rate, so replicas and shards converge without messages.
- The base delay is measured again every 2 s of log time, which all replicas share, so they drain together.
- Sources with few pending entries bypass that window. Otherwise a replica with only live writers would throttle them for a queue that another replica causes.
- Credit is a count and a rate, because only the writer knows its round trip.
- A forwarded bundle times out only if no earlier one commits. Early fetches of late bundles have a budget of 1/32.

## What was tried

The simulation has live writers at half of 4 MB/s, and four uploaders. Its normal live p99 is 28 ms. Each row adds to the previous ones; figures are from one run.

| Design | Live p99, links | Neighbor p99, links | Live p99, disks |
|---|---|---|---|
| A backlog's last entries count as interactive; 32 KiB are reserved | 128 ms | 50 ms | 129 ms |
| A backlog ends only when it is empty | 98 ms | 46 ms | 200 ms |
| 4 KiB are reserved, with a slow start | 77 ms | 23 ms | 171 ms |

- A wrong guess: one probe finds the base delay. It often saw the rest of another replica's queue, and took 20 to 30 ms for 6. A probe that is longer than the known base is now repeated.
- Sampling only the bytes ahead of a batch let the window grow too slowly, because the first batch of a group commit has none.
- With the second design, `bench --rate 0 --writers 12 --views 0` on 8 cores of a busy machine gave 81,900, 82,900 and 83,400 events/s, against 90,800, 87,000 and 87,800 for 40d2ae6.

## The rate estimate and pacing

The p99 during an upload was still up to 3.15 times its normal value. The slow start was suspected, but a smaller one changed little. A trace showed a rate estimate
of 5.7 MB/s for about 2.2: samples counted bytes that were still in flight. Each row adds to the previous ones. Runs of one seed differ, so ranges cover several.

| Change | Live p99, links | Live p99, disks | Utilization by a distant writer |
|---|---|---|---|
| None | 79 ms | 71 ms | 0.85 |
| A sample is the bytes released between a batch's admission and its apply | 62 ms | 54 ms | 0.29 |
| A lower sample counts only if there is a queue | 60 ms | 63 ms | 0.82; with a decay time of 100 ms, 0.47 to 0.93 |
| The batches of a backlog are paced | 82 ms | 55 ms | 0.86 to 0.95 |
| A delay beyond the target scales the window down at once | 60 to 72 ms | 54 to 72 ms | 0.85 to 0.90 |
| The decay time is 100 ms, not 250 | 59 to 67 ms | 56 to 71 ms | 0.89 to 0.94 |

At 603f8d6, before admission by delay, the three scenarios with live writers fail with a p99 of 2.0 to 6.5 s.

## A backlog and its timeout

On real processes, 48,000 of 213,000 uploaded entries expired in their Writers: 4,096 entries at 380 a second take longer than the timeout. A smaller buffer cannot
prevent that, because the caller fills it before the first credit arrives. The timeout of a waiting entry now restarts with each receipt. The cost is that a caller who
always exceeds the capacity gets backpressure and latency in place of refusals, unless its context has a deadline.

## Real processes

Three nodes of one core, 1,000 live writers, a quiet shard, and 20 uploaders for 10 s. These are single runs on a busy host, whose noise alone gave a p99 of over 200 ms.
No live append failed. The last two rows precede the restart for resent entries, and the last two changes above.

| Bound | Live/s | Uploaded/s | Live p50 before; p50 and p99 during | The same for the quiet shard | Failed uploads |
|---|---|---|---|---|---|
| Links of 100 Mbit/s | 12,000 | 7,400 | 18; 62, 173 ms | 13; 28, 119 ms | 0 |
| Disks of 30 MB/s | 10,000 | 11,600 | 22; 64, 131 ms | 14; 39, 112 ms | 1,366 |
| CPU | 20,000 | 19,900 | 99; 90, 304 ms | 27; 56, 277 ms | 0 |

`bench --rate 0 --writers 12 --views 0` on 8 cores gave 85, 65, 89 and 123 thousand events/s, alternating with 72, 72, 79 and 98 for 40d2ae6.

## The slow start multiplied live traffic

The simulation with slow links failed in 1 to 2% of its runs. Runs of one seed differ in the order of goroutines and in the replica that each writer chooses.
In traces, the four highest live p99 values (74 to 82 ms, against a limit of 84) all followed the uploaders' move to the leader. Its slow start tripled 70 to 78 KiB
in flight, about half of them interactive, on a path that was already full. The window reached 208 to 234 KiB, against 100 afterwards.

| Slow start | Result |
|---|---|
| Three times all bytes in flight | The highest live p99 of 75 runs was 82 ms. |
| A gain that falls to 1 as the queue grows | In the model, utilization in the first second fell to 0.5 at some rates, and three tests failed. |
| Three times the bytes of backlogs, plus the interactive bytes | Chosen. The highest live p99 of 76 runs was 72 ms. |

One of those 76 runs failed for another reason: the neighbor's p99, which is the maximum of about 55 samples, was 62 ms against a limit of 57.
It was not in a slow start. The neighbor wrote to a follower that also had an uploader, and whose base delay had risen from 8 to 19 ms because its probes met the leader's queue.

## Open

- With saturated disks, the neighbor's p99 was 3.1 to 3.3 times its normal value in 4 of 42 simulated runs.
- Snapshots and served catch-up reads do not yield, and a replica does not recognize a copy of an entry that another connection has queued.

## Jitter counted as a queue

On a saturated machine, one conditional writer of `TestCheckerCatchesTwoSavesWithOneCondition` saved nothing for two minutes, while its replica reported an overload at 133 events/s.
The window's formula gives such a rate. If a cause other than the queue makes the delay D exceed `baseDelay + target/2`, the rate settles at `reservedBytes / (D - baseDelay - target/2)`:
4 KiB in 30 ms is 133 small entries a second. A second run failed alike, at 19 events/s. `TestBacklogFillsABottleneckWithJitter` shows the mechanism with up to 80 ms of jitter.

| Option | Utilization in that test | Other effect |
|---|---|---|
| No minimum rate | 0.013 | |
| `minReservedBytes` of 32 KiB | 0.076 | The longest delay at 3 MB/s rises to 56 ms, beyond its test's limit |
| A target of four times the excess of a drain's last probe over the base delay | 0.26 | Shards get unequal shares (0.70 and 0.30), and two delay limits fail |
| A minimum of 512 KiB/s at any commit rate | 0.044 | Shards get unequal shares (0.30 and 0.71) |
| A minimum of 1 MiB/s, while the node commits less | 0.070 | On a path slower than that, each node may queue 256 KiB |

The last was kept. It prevents starvation, but does not fix the utilization.

### Decision: only a collapsed node measures jitter

The path delay is the base delay plus the excess of the median probe of a drain, and the target is the base delay plus three times that jitter.
Each attempt below failed for one reason: a replica that leaves its drain first builds a queue, which the others' probes take for jitter.
Their larger windows then lengthen that queue. So the jitter starts, and its limit rises, only while the node commits under 3 MiB/s despite a backlog.
A busy node keeps the previous window exactly.

| Attempt | Result |
|---|---|
| Five times the mean excess of all unqueued batches | Utilization 0.9 at 80 ms of jitter, but delays of 62 ms against a limit of 44 without jitter. |
| The mean of three probes as the path delay, with an unchanged target | 0.08 to 0.49 for one replica. One batch in flight sees the mean jitter, and four see nearly the maximum. |
| The median of five probes, from an excess of 5 ms | 0.9, but 17 of 64 phases without jitter exceeded their limits. |
| The same, with drains of at least 50 ms | The model passed. In the simulation, 7 of 12 runs with saturated disks failed: probes met 20 ms of real queue. |
| From an excess of 30 ms, at any commit rate | The model passed. On real processes with links of 100 Mbit/s, the estimate ran from 39 to 345 ms in 6 s, and 24 live appends failed. |
| From an excess of 5 ms below 2 MiB/s | Three nodes that share 3 MB/s each look collapsed. 101 of 192 phases failed. |
| A drain to two thirds of the path delay, jitter included | Its own queue sustained a jitter that had ended. Drains stay at two thirds of the base delay. |
| From an excess of 20 ms, after 250 ms below 3 MiB/s | The start of an upload looked collapsed. In 5 of 40 simulated runs with stalls, a neighbor's p99 rose from 45 ms to between 56 and 136. |
| The same, after 750 ms | Chosen. |

Utilization in the model of `jitter_test.go`, at 10 MB/s with uniform jitter, from 10 to 30 s. Ranges are the lowest and the median of 20 seeds, or of 4 at 25 ms.

| Jitter | One backlog, before | One backlog | One on each of three replicas |
|---|---|---|---|
| 25 ms | 0.20 to 0.24 | 0.19 to 0.22 | 0.81 to 0.83 |
| 45 ms | not measured | 0.41 to 0.92 | 0.85 to 0.95 |
| 80 ms | 0.07 | 0.83 to 0.90 | 0.90 to 0.92 |
| 250 ms | 0.05 | 0.53 to 0.68 | about 0.72 |

The costs: the longest delay under a backlog is about four times the longest jitter, drains take a tenth of the time, and the queue is short again only 8 to 16 s after the jitter ends.
A jitter whose median is under 20 ms still counts as a queue, and `TestBacklogFillsABottleneckWithShortJitter` is expected to fail. Not tried: keeping a larger window only if it raises the commit rate.

On real processes an upload still raises the live p99 from 47 to 244 ms and from 51 to 173 ms with links of 100 Mbit/s, from 112 to 209 with disks of 15 MB/s, and from 196 to 304 when it is bound by the CPU.
No append failed. At 9733fbd the links gave 31 to 230 and 56 to 153.
