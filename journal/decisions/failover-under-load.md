# Failover of a saturated shard

## Problem

In the fault run on many machines (`scale.md`), a follower of the busiest shard installed 7 snapshots after a pause,
and the leadership moved back 4 s after the failover. The shard's ack p99 reached 12 s.

## The snapshot loop

Every replica kept 64 MiB of its stored Raft log, which is about one second near capacity. A follower that missed more
needed a snapshot, and by the time it had copied those records the leader had released the entries after them. So it
needed the next one. Meanwhile the shard ran on two replicas, one of which also served the copies.

The leader now keeps up to 256 MiB while a follower needs it: one that is behind, one that is installing a snapshot, or
the previous leader. The limit by age, which erasure relies on, is unchanged. Raising the limit for every replica would
have cost that memory on each busy shard all the time.

`chainlog bench --server-cpus 0-7 --views 0 --writers 2000 --warmup 2s --leader-signal STOP --timeline`, with the nodes on
8 cores, the writers on 12 others, and other work on the same disk. One run each, of 16 to 20 s; the count is from the nodes' logs.

| Rate | Snapshots before | After | Ack p99 of the run, before | After |
|---|---|---|---|---|
| 80,000/s, on code that saturated at 97,000/s | 5, until the load ended | 0 | 695 ms | 826 ms |
| 90,000/s, on faster code | 2 | 0 | 578 ms | 673 ms |
| 110,000/s, on that code | 3, until the load ended | 0 | 644 ms | 471 ms |

In a run with its lag logged, the follower held the whole log 1.4 s after it had resumed. The p99 is that of the election and
did not change beyond the noise. The p99 of 12 s did not appear on one machine, before or after: it also needed the leader's
saturated link. So the gain shown here is that the shard has three replicas again, not a lower latency.

## The return of the leadership

At 80,000/s, the second with a transfer had an ack p99 of 271 ms, against 27 ms in the one before, because every writer
reconnects. The preferred replica now waits 30 s instead of 2 to 4 s while the log grows by over 1 MiB/s, so that this does not
add to a backlog. Refusing a transfer while the leader is saturated was rejected without a run: uneven leaders may be the very
reason why it is saturated.

## Thousands of writers on small nodes

Three nodes of one core, with 8,000 independent writers at one event/s, had slow periods of several seconds without any fault, and
collapsed on a busy host. There were two causes.

**The registry's polls.** Each client sent every poll of 10 s to a random node. So it opened a connection to each of the three, and clients that
had started together dialed together, in waves 10 s apart. After 30 s, 2,000 writers held 5,038 HTTP/2 connections. A client now polls
one node for 30 s, from a random phase, and closes that connection when it changes. The price is that a node which withholds registry
entries delays them by up to 30 s, against a mean of 15. Receipts and pages name their registry position, so that matters only if the
client's replica lies too.

**Leaving a slow replica.** A Writer closed its connection when a ping was late. On overloaded nodes all did so at once, and in one profile
handshakes took 11% of the nodes' CPU and the lookup and proof of resent entries 26%. A Writer now dials first, and cancels the dial if
the old connection answers. A node skips a cancelled handshake, so a false suspicion costs it nothing.

`GOMAXPROCS=1 chainlog bench --rate 8000 --writers 8000 --views 0 --server-cpus 0-2 --warmup 2s --duration 24s --leader-signal STOP --timeline`,
without AVX-512, one run each. No append failed.

| Build | Ack p50, p99, ms | Worst second's p99 | Seconds with a p99 above 1 s | Cores |
|---|---|---|---|---|
| Both changes | 38, 1,902 | 3,199 | 5, all from the pause | 1.8 |
| Without the first | 148, 2,902 | 3,604 | 13, of which 7 before the pause | 2.4 |
| Without the second | 40, 2,690 | 4,987 | 6, all from the pause | 1.9 |

Without either, with `GOMAXPROCS` unset and 3 cores stolen, 204,565 of 240,000 events failed. What remains is the 2,667 writers of the paused
node, for which the others make 500 handshakes a second.

Not built: a Writer without any registry poll. It would save the last HTTP/2 connection, but a faulty replica could then hide a new replica set for ever.
A Client that only appends now [checks another node every 30 s](garbage-collection.md#the-length-of-a-collection) and holds no connection meanwhile.

## A series on a busy host

The series in `docs/performance.md` repeats this one, in which the host took 0.8 to 17 cores from the new code's runs, and at most 3.4 from
those of commit 85b67b1. The new code's independent writers make the run use 20 cores, against 13. In ms, with no failed append:

| Fault | Gaps, new | Gaps, 85b67b1 | Recovery, new |
|---|---|---|---|
| Leader killed | 242, 123, 163 | 159, 175, 240 | 0, 70, 100, against raised baselines |
| Leader paused | 251, 490, 299 | 371, 384, 455 | 350, none, 560 |

The run without a recovery had 17 cores stolen, and a backlog of 12 s from its start. A kill among 180 shards, with 7 cores stolen, had a longest gap of 1,468 ms.

## On one machine at 17eeed0

Three alternating runs of `chainlog bench --rate 40000 --writers 2000 --warmup 2s --duration 10s --timeline`, as median (worst) in ms. The steady ack p99 was about 13.

| Fault | Longest receipt gap | At 85b67b1 | Ack p99 in the fault's second, and in the next | At 85b67b1 |
|---|---|---|---|---|
| `KILL` | 133 (149) | 171 (177) | 179 (208), 47 (48) | 455 (455), 9 (13) |
| `STOP` | 291 (297) | 415 (435) | 496 (502), 36 (83) | 679 (679), 11 (17) |
