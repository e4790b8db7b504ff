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

## Open

- With saturated disks, the neighbor's p99 was 3.1 to 3.3 times its normal value in 4 of 42 simulated runs. That is [rarer now](../bugs/loosened-simulation-checks-hid-three-faults.md).
- Snapshots and served catch-up reads do not yield, and a replica does not recognize a copy of an entry that another connection has queued.

## Jitter counted as a queue

[An allowance for stalls](overload.md) is now an option.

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

The last was kept. It prevents starvation, but does not fix the utilization. One probe cannot tell jitter from another replica's queue. A fix probably has to test whether a larger window raises the rate, and keep it if so.
