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
