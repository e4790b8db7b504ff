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
