# Overload costs only the excess

## Problem

Beyond its capacity, or with one node down and one slow, a shard saved a fraction of what it could, and [stayed seconds behind](../measurements/slow-and-returning-replicas.md#overload-is-not-fixed).
Three nodes on one core committed 33,000 entries a second for 12 writers, and 10,000 for 600. The metrics and a profile showed four causes:

1. [Admission](admission.md) took jitter for a queue, and shrank its window to 36–400 KiB beside megabytes of waiting entries.
2. A backlog's turn was 4 KiB, so every three entries cost a request, and a response with a proof. Those took 40% of a node's CPU.
3. A writer with few pending entries always passed the backlogs. Some writers so kept their whole rate, at a request for each entry, and the others got the rest.
4. The least credit was 23 entries, whatever the number of writers. That was over a second of queue, so entries were refused and resent, and their Writers reconnected.

## Decision

| Rule | Where |
|---|---|
| A batch's stall is the part of its delay that the bytes committed meanwhile do not explain. Windows allow for a node's recurring stalls. | `admission/jitter.go` |
| All credits together are half a second of the replica's rate, and a turn is a whole credit. | `computeRoundShare` |
| A source passes the backlogs only while it has had no more than they. Turns are ordered by start-time fair queueing, so a busy live writer waits for no round of uploads. | `isInteractive`, `insertBacklog` |
| An entry is refused after 2 s, not 1, so that the credits of a rate that has just fallen cause no resends. | `maxQueueDelay` |

[Full links](#full-links-put-the-allowance-behind-a-switch) later made the first rule a switch, and narrowed the third.

Each row adds to the previous ones. Figures are thousands of receipts a second during an overload of 6 s by 600 writers, in single runs on a busy machine, without the first second.

| Change | Three nodes on one core | One core each; one node down and one slow |
|---|---|---|
| None | 8 to 13 | 15 to 18 |
| The allowance for stalls | 8 to 15 | 21 to 28 |
| Long turns | 9 to 15 | 26 to 29 |
| No passing beyond the share; from here on, the warmup and the load are higher | 14 to 24 | 21 to 39 |
| Credit by the number of writers | 12 to 21, with a fifth of the refusals | 14 to 37 |
| A quicker estimate of stalls, and the 2 s | 25 to 28 | 26 to 34 |

[The measurement](../measurements/overload.md) compares the result with the release on a quiet machine.

## Estimates of jitter that failed

The model has a bottleneck that stalls, or adds up to 80 ms to each batch in order. The whole-path simulation has slow disks, whose group commits look much like the latter.

| Estimate | Model | Slow disks |
|---|---|---|
| The mean delay above the least of 200 ms, times 3 | The window's own oscillation counted, so delays grew to 2 s and one replica took everything | Not run |
| The longest gap between commits, less the time of the next commit's bytes | Utilization 0.96 | A group commit is applied in parts, so its gap counted: a live p99 of 280 ms, against 50 |
| That, with the parts joined, or less the standing queue | 0.3 to 0.9; 0.5 to 0.8 | 54 ms; 100 ms |
| The unexplained part of each batch's delay, with half of the bytes in flight as proof of the capacity | 0.92 | Bursts overstated the capacity: a neighbor's p99 of up to 500 ms, against 90 |
| That, with only a batch's own bytes as proof | 0.74: a rate that the window limits explains every delay | As without an allowance; 96 to 121 ms with bursts |
| That, with a capacity of at least 1.05 times the rate. Chosen | 0.90, against 0.08 before | The same; 99 to 125 ms with bursts |

The cost is a longer queue where machines stall. With stalls of 15 ms in the simulation, the live p99 during an upload is about 90 ms, against 70 before and 42 without the upload.

## Other findings

- A wrong guess: the shards' equal shares were robust. With the bottleneck's rate changed by 1 to 13%, one of two shards got 0.35 to 0.86. A drain kept two thirds of the
  window, so the larger window measured the longer base delay. A short path now drains completely, which gives 0.47 to 0.62.
- Letting a flow that is within its share go to the front of the round-robin starved the rest of 1,500 writers for 11 s, since everybody did so.
- Turns of 64 KiB for any number of writers made a round take 9 s, in which each writer queued another such turn.
- Without the Writer's rule for larger requests, three nodes on one core saved 15,000 to 22,000 a second against 25,000 to 28,000, in one run each, so it stays.

## Background work

History reads starved the appends of a node with one core: their handlers are goroutines like any other, and the one slot for bulk reads was the whole node.
While a quarter of a node's appends are delayed, searches, reads and snapshot uploads are now paced by their threads' CPU time, down to a quarter of the cores (`admission/background.go`).
Snapshot uploads also keep to the byte rate that already held for the disk's background work.

400 callers read histories from three nodes of one core, beside 5,000 appends a second. Single runs on a busy machine; the range is over the seconds, in ms.

| Design | Ack p50 | Ack p99 | Histories a second |
|---|---|---|---|
| Before | 68 to 367 | 123 to 605 | 157 to 389 |
| Pacing by the delay of a replica's own appends | 38 to 74 | 115 to 168 | 131 to 355 |
| A replica without writers also counts the rise of its lag behind log time, since the majority needs it | 26 to 66 | 77 to 203 | 157 to 404 |

| Not built | Why |
|---|---|
| Slots for all reads | A search can wait for the object store, and would hold up the others. |
| Pacing by elapsed time | It would charge that wait, and the contention itself. |
| Reserving start times at arrival | Callers that time out would use up the share. |
| The byte floor for reads | An upload counts as congestion, and many views that lag behind it need a multiple of the log's rate. |
| Pacing snapshot uploads at all times | Starting views wait for those uploads. |

## Elections under load

A leader whose core was saturated by its own writers and readers was left out, and handed its load to the next node. 50 ms of a saturated node's delay were free, and an overload's run queue is longer.
200 ms now are. The case `overloaded` of `TestVerdictsFollowTheMachines` had a verdict within 0.8 s in every seed before. A node that shares its cores with other processes cannot tell its own load, and is still left out.

On separate machines, a node that lost a third of its CPU was left out every 7 to 14 s, and its shards' leaders moved each time. A relapse now multiplies the hold time by 4, not 2, so the third already lasts 32 s.
A fixed 30 s before it asks to lead again was built and dropped: it left the writers' moves, and delayed the return after a single verdict.

With 60 seeds, `TestVerdictsFollowTheMachines` still fails 5 of 1,200 runs. One verdict came 57 ms after the test's limit. The others left out a node that was slow, beside another as slow, which costs one handover. Nothing was changed for these.

`TestElectionTakesFewSyncsOfASlowVoter` exceeds its limit in 8 of 300 further seeds, at up to 20 s with one voter whose syncs take 2 s. Both nodes start further terms while a sync is pending. None of these was kept:

| Tried | Failures of 300 |
|---|---|
| No pre-vote is granted while a term is not durable | 28 |
| After a slow sync of a term, a replica waits as long before it campaigns | 4, with a longer worst case |
| Both | 14 |
| A vote for an earlier term extends the campaign | 8; with the wait, 4 |

## Full links put the allowance behind a switch

The simulation's links drop no packets. On real links of 100 Mbit/s, with 1,000 live writers at 12,000 events/s beside 20 uploaders, b37923e6 was much worse than the code before it.
Each row is one run of 14 s on a heavily loaded machine. Figures are the live writers' p50 and p99 in ms, in the upload's last four seconds and the three after it.

| Design | During | After |
|---|---|---|
| Before | 58, 127 | 53, 105 |
| b37923e6 | 624, 8,613 | 2,627, 7,601 |
| Without the allowance | 8,886, 14,651 | 10,069, 12,929 |
| With the allowance; shares apply only while interactive sources wait | 707, 2,046 | 729, 1,497 |
| That, less a standing queue above 40 ms | 252, 3,480 | 268, 4,610 |
| That rule for shares, and the commit rate as the only proof of the capacity | 501, 1,363 | 729, 4,198 |
| That rule for shares, without the allowance. Now the default | 196, 551 | 135, 277 |

There were two faults. A follower's backlogs got little because of the leader's queue, so its live writers exceeded their share, joined the backlogs and never left them.
And the allowance lengthened the links' queues until a follower was left out, after which two nodes' links carried everything. Packet loss probably counted as stalls; that was not isolated.

`tolerate_stalls` enables the allowance. A signal that links cannot cause, such as each node's report of its own timer lateness, could make it safe by default, and was not built.
The narrower rule for shares lets some of 1,500 writers of one replica starve in the model, which is an expected failure.

The Writer's rule for larger requests briefly followed its typical latency, so that one late receipt held nothing back. With a saturated load generator, three noisy runs had a p99 of 1.9 to 4.4 s against 0.5 to 5.7, so that was reverted.
