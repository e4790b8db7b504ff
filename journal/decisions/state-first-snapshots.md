# A cold view serves before it has its payloads

**Problem.** 200 views of 1.44 million rows that started together with empty disks, at 40,000 events/s and on about a core each, served after 74 to 106 s, and only once the load had ended. The target is 15 s.

## The limit

A view must verify and apply every entry after its snapshot's checkpoint. If the live log takes the fraction `u` of its core, a start takes

```
(load CPU + u * age of the checkpoint + idle time while it waits) / (1 - u)
```

| 1.44 million rows | With payloads | States only |
|---|---|---|
| Chunks of up to 1 MiB | 1,231 | 352 |
| On a link of 100 MB/s, of which the log takes 35 | 18 s | 5 s |
| Load CPU | 8.6 s | 2.9 s, or 2 µs a row |
| Start at `u` = 0.75, with no age and no idle time | 34 s | 12 s |
| At `u` = 0.5 | 18 s | 6 s |

So the payloads must come later, each second of age costs 1 to 3 s, and each idle second 2 to 4.

## Where the payloads are

| Option | Verdict |
|---|---|
| Only in the log | A busy replica keeps minutes of log, so most reads would need the object store for ever. Not built. |
| In the same chunks, which a replica serves with or without them | The attesters would still upload 1 GB before they attest. Not built. |
| A payload hash in every row in memory | 32 bytes a row, and a hash for every event in every view. Not built. |
| **A second manifest, under the view name `NAME/payloads`** | Chosen. Its rows have the positions and salts of the states, so deltas, erasure, copying, retention and the relay trees apply unchanged. |

A state holds either its payload or, until that arrives, the hash. Only snapshots and digests hash payloads, so they do not depend on what has arrived, and the row store knows nothing of it.
A view checks each payload against its own row. So any payload part is useful and none is trusted: it loads the latest at once, and the next when that is attested.

An attester uploads both parts of a page together, and can then release the page as before. While views wait it uploads only states, and the payloads after its attestation.
The next requested checkpoint ends that second pass. An attester that itself lacks payloads takes them from the log, so all attesters agree, and a lost payload part returns.

**Cost.** Until the background load has reached a key, its `get` needs one replica, and the object store if the event is evicted. Otherwise it waits, and gets `not_ready` at its deadline.
Each payload is hashed twice for a snapshot, and a replica stores about 85 further bytes a row.

## How the states get fresh

| Option | Verdict |
|---|---|
| Attest the states every few seconds | A snapshot takes 4.5 s at full speed, so even back to back the age is 4.5 to 9 s: at `u` = 0.75 that adds 13 to 27 s. It would also take most of a core in each attester, and more in each replica, all the time. Not built. |
| **Request one, and load its chunks while they are uploaded** | Chosen. The age is 0, the wait is not idle, and a running fleet pays nothing. |

Chunks from an upload have no attestation yet. They go only into the row store, which is cleared unless the attested manifest lists all of them. The index reads them afterwards, for 0.4 s of further CPU time,
so that one faulty replica or attester cannot pass bytes to a user's code. A view now requests a snapshot from an eighth of its rows in entries, no longer from half.

Readers could use up their budget for checkpoints and so force a long replay. One checkpoint in every 262,144 entries is now free, which adds at most four to each automatic one.
A view with a lowered `MaxReplayLength` can still be refused.

## Measurements

`chainlog bench --rate 40000 --writers 200 --shared-client --views 4 --keys 1440000 --history-factor 1 --restart-views --warmup 10s --duration 40s`, without AVX-512 and **with all data in tmpfs**.
Each of the two restarted views had one logical core, each attester two, and three nodes shared ten with the writers. Single runs over loopback. The load ends 30 s after the restart.

| Change, with all above it | Both serve, s | Ack p99 meanwhile, ms | First reads of any key: p50, p99, ms |
|---|---|---|---|
| Before | 36.1, after the load ended | 70 | |
| States first | 21.9 | 106 | 4.4, 32 |
| Load during the upload; also faster curve arithmetic and the node-wide batch rounds | 18.7 | 216 | 3.9, 28 |
| No pause before the checkpoint's answer | 10.9 and 11.6 | 363 and 344 | 3.8, 20 and 4.0, 29 |
| Rows in shared memory, and a replica waits for an announced chunk | 17.4 | 351 | 4.7, 25 |

The two views of one run differed by up to 8 s, so the last three rows do not separate the gains of their changes. In those four runs the faster view served after 11, 7, 8 and 11 s.
The runs of 18.7 and 17.4 s are those in which relays sent about 2 GB, against 50 MB in the others: a view that relays the log has less of its core to spare.

| Other single runs | All serve, s | Note |
|---|---|---|
| 480,000 rows, one replica, states first only | 5.5 | |
| The same with ten times the history, and the changes of the fourth row | 4.5 | Ack p99 31 ms, and about 19 before the restart |
| 16 views on 16 shared cores, 600,000 rows with inline payloads, 10,000 events/s | 6.1 | Replicas sent 36% of all bytes, the log included |

- **Receipts miss their target here.** Their p99 is about 23 ms before the restart, and 200 to 465 ms during the first 4 s of the upload. Each replica spends about 5 s of CPU time on rebuilding chunks from deltas then,
  and the ten shared cores were 80% busy on average. That is the likely cause; nodes on their own machines were not measured.
- Prefetching payloads before hashing them cut an attester's work for the states from 2.7 to 2.4 µs a row (`BenchmarkStatePart`, medians of three on a busy machine).
- A replica held its lock for requested checkpoints for a second after each attempt, even a follower that only redirected. Views that asked together lost 1 and 2 s. The pause now precedes a checkpoint, on the leader only.

Wrong guess: that smaller snapshots would be enough. The view then idled for about 3.5 s while it waited, and paid for that threefold.

## Views with less than a core

With the same command, `--duration 28s` and the faster live path of `9733fbd`, two views with one core each served after 7.7 s. Six views on five cores served after 10.7 to 13.4 s.
These are single runs. The attesters took 3.6 and 5.7 s, and the views were never idle: the load took 2.3 s of CPU time, and the live log the rest. The 44 s on separate machines had two or three views
on four cores, beside a tunnel that takes about half a core for each. That fits a `u` of about 0.8, so the live path decides that case, and no step of the start was found waiting.

One cost was avoidable. A view that had requested its snapshot loaded the previous payload part first. On a busy shard nearly every page has a row that changed since, so it then loaded the next
part in full as well, and the first download competed with the views that were still catching up. It now waits for its own snapshot's part. That halves the payload bytes of such a start, about 1 GB a view
by the chunk counts. Its effect on a start's time is not measured: over loopback the bytes cost little. The cost is that reads of cold keys go to the replicas for longer, and so a read that they keep waiting ends the wait.

Not built: loading one requested snapshot without following the log, and then only the rows that a second one changes. At `u` = 0.8 the formula above gives about half the time, for a second pass of the attesters.
