# A replica's own disk, and needless handovers

## Problem

With no fault injected, `chainlog bench --rate 250000 --writers 20000 --shard-count 8 --views 8` had 5 to 7 handovers in 12 s,
receipt gaps of 2.3 to 2.7 s and, with 16 views, 14,187 errors. Each handover came from the rule that a leader gives up a shard
once its write has taken 250 ms and five times as long as the majority's. All three nodes shared one disk, so no successor was
better off.

## Wrong guess

I blamed the log writer's wait for a core. Timers refuted that: a yielding goroutine ran again within 8 ms at the 99th percentile
while writes took 300 ms. The log had a backlog, and worked through it in ever larger batches:

| Batch | Queued | Checksum | Write | Sync |
|---|---|---|---|---|
| 14 MB | 78 ms | 4 | 49 | 4 |
| 66 MB | 279 ms | 28 | 169 | 4 |

A follower outside the quorum slows nobody down, so the slowest node collects up to 16 MiB for each shard that it follows. The
shards that it leads then wait behind that backlog. Large batches made it worse: their buffers were allocated anew under the
log's mutex, copied twice and cleared.

## Options

| Option | Verdict |
|---|---|
| Longer timeouts, or ones that follow the recent delays | Not built. Handovers become rarer but remain, and a real stall delays receipts for longer. |
| Nodes compare their disks' throughput in pings | Not built. It needs a new message, and a stalled disk still delays receipts until the handover. |
| Do not wait for the replica's own disk | Chosen |

An entry is committed once any majority has synced it. The Raft library delivers it only after the local write too, so the
replica now takes committed entries from its own copy of the log, up to 64 MiB ahead. A trailing disk then delays nobody, and the
handover can wait for proof of harm: a full second in which the disk trails and over 4 MiB of committed entries wait. A log that
completes no batch for a second still makes its node give up every leadership.

The first entry of a term and membership changes still wait for the library, which refuses a further change until it has delivered
them. The store can be synced ahead of the log. A restart already handled that, because installing a snapshot has the same window.

Followers do the same. Visible latency is that of the slowest view, and so included the sync of every replica that has readers.

The log now keeps references to its records and gathers them straight into the huge page. A batch closes at 8 MiB, so that a backlog
is not taken for a stall.

## Result

One run each, with both changes, which were not timed apart:

| Views | Handovers | Longest time in which the new rule's conditions held | Acknowledged/s, draining the warmup | Longest receipt gap | Errors |
|---|---|---|---|---|---|
| 8 | 0 | 0 | 261,662 | 200 ms | 0 |
| 16 | 0 | 22 ms of the 1,000 | 276,359 | 380 ms | 0 |

A disk that is too slow for the load, but whose log keeps up while its segments do not, limits its shard without a handover. The old
rule had the same limit.

## Review

The random faults almost never reached the new state, because one stall delayed the log and the store alike: in 4,000 seeds, two
followers and no leader crashed with a stored record that their log lacked. `TestRandomFaultsWhileLogsTrail` stalls the log alone,
syncs the store and ends the process, up to three times in a row and among all the other faults. It finds the library's panic
within 4 seeds if `discardLog` ignores `loggedIndex`.

| Fault | Found by | Fix |
|---|---|---|
| A leader whose log held back a membership change, or the first entry of its term, never handed over. Both stop proposals, so 4 MiB never piled up. | Reading | Any committed entry that waits for the log counts as harm. |
| A replica whose store passed its floor, and that crashed before its log did, served nothing until the next append. | Reading | A restart clears a floor that the log has reached. |
| A follower could store an old term's entry while its log held a conflicting one. A restart forgot that acknowledgement, so the deposed leader could make it give up its Raft ID. | Reading | A replica applies ahead only once its log holds an entry of the current term. |
| With seven replicas, no leader and a tenth of the frames lost, each loss caused more than one further loss through an immediate round of queries. No log was stalled. | Seed 6,127 | Rounds are at least 10 ms apart. |

With these fixes, `go test ./internal/simulation -run LogsTrail -seed-count 10000 -timeout 0` passes: 1.16 million positions, and
9,184 leaders and 11,159 followers that crashed with the store ahead of the log. So do seeds 900001 to 903000 of `TestRandomFaults`
and 8001 to 9000 of `TestRandomFaultsWhileReplicasJoin`.

## On the final code

At `9abb26d`, six runs at 250,000 events/s, three each with 8 and 16 views, had no change of leader between the start and the shutdown, and no error.

On separate machines, a former leader with a slow disk caught up at only 6,700 entries a second (`promise-check.md`). That did not recur on one
machine: with each of the leader's syncs delayed by 1.3 s for 6 s, at 10,000 events/s, it handed over, and later applied its 58,000 missing entries
within 0.4 s. No second had an ack p99 above 13 ms. The machine or its link is the likelier cause, but that is not proven.
