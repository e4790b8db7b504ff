# The Writer: exactly once with a pipeline

## Problem

A Writer has thousands of signed entries in flight, each with a gapless sequence number. Any attempt
can be lost, delayed past its retry, or refused, and another process may hold the same key. `refused`
must still mean that the entry is never saved, and no entry may be saved twice or out of order.

## Recovery

| Option | Result |
|---|---|
| React to each answer as it arrives | Rejected on paper: a verdict on entry n+1 says nothing while n is unresolved, and every gap answer would start its own resend. |
| Stop at the first failure, drain, act only on the first unresolved entry, resend (go-back-N) | Chosen. It is one state machine without I/O (`client/pipeline.go`). |
| Renumber the successors of a refused entry | Rejected: it signs the whole window again, and one wrong "never proposed" from a node would duplicate events. With a filler the same fault only mislabels one outcome. |

A property test runs the state machine against a model shard with loss, reordering, late copies,
expiry and a rival process. 100,000 schedules passed. `Submit`, which is separate, had a bug that
review found: a gap was reported as `refused` although an earlier copy was unanswered.

Two details keep bad input from taking a position. Event types and permissions are checked against
the grant before an entry gets a number, and a refused number with no successor is reused.

## Finding the next leader

A paused leader keeps its connections open, so only the followers can tell. An always-on long poll
would add three connections to each of 20,000 devices. Instead one tracker per process and shard
starts polling after 100 ms without an answer, which is before any election can end, and stops a
second after the last stall. It takes a lower term once the current leader has failed: otherwise one
hint with a huge term, or a restored cluster, would pin it for good.

The guess that 2,000 simultaneous TLS handshakes delay the first receipt was wrong. With `chainlog
bench --rate 40000 --writers 2000 --duration 4s --leader-signal KILL` on an idle 32-core machine,
in three alternating runs:

| Handshakes | Receipt gap, ms | Ack p99, ms |
|---|---|---|
| Unpaced (kept) | 193, 115, 139 | 476, 400, 446 |
| Paced at 10,000/s (commit 67e0e84, reverted) | 196, 173, 181 | 624, 578, 572 |

## Overload

The first version restarted every failure with a window of 16, and handled a filler that lost its
number to its own entry as a failure. On a link about 10% slower than the load, with 3,200 Writers,
49,000 timeouts were reported with the cause `sequence_conflict`, and each lost filler cost a round
of resends. A lost filler now counts as success, and `overloaded` halves the window.

Halving alone gained nothing: at about ten times the goodput offered to nodes on 2 cores, it saved
6,700 to 9,500 entries/s against 7,200 to 8,500. The real loss was a standing queue. Entries reached
the shard just before their deadline, were saved after it, and were reported as unknown. In a model
with three times the capacity offered (`TestStandingQueue...`), of 3,000 possible receipts:

| Rule | Receipts | Unknown |
|---|---|---|
| None | 149 | 8,551 |
| Halve the window when an entry expires in flight | 2,185 | 815 |
| That, and refuse an unsent entry with under two round trips left | 2,082 | 918 |
| Shrink the window when queueing takes a quarter of the timeout | 233 | 2,767 |
| That, and refuse an unsent entry with under two round trips left (chosen) | 3,000 | 0 |

On real processes, in two alternating runs on a machine shared with other work, the chosen rules
with halving gave 27,000 and 36,600 receipts/s with 18 and 0 unknown outcomes. Without them it was
12,400 and 16,200, with 77,000 and 40,000 unknown. The command was `chainlog bench --rate 40000
--writers 2000 --views 0 --warmup 4s --duration 5s --timeout 3s --server-cpus 30-31 --json`.

## Cost

With 2,000 Writers in one process at 40,000 entries/s, on a machine shared with other work, the load
generator used 120 µs of CPU per entry: signing and hashing 21, the write with TLS 24, the read with
TLS and decoding 20, the Go scheduler 24, and the rest in event generation and garbage collection.
Every connection is cold in the cache when its turn comes.

Signing and writing on the caller's goroutine was not built. A blocking `Append` already hands its
core to the sender, and `AppendAsync` would lose its batching and could block on a paused leader.

## Jitter is no queue

With a timeout of 750 ms and up to 300 ms of jitter, the window allowed 35 entries a second: each late round trip halved it, although the next was timely.
A delay between a quarter and half of the timeout now counts only once the latency has risen three times without returning. That model
(`TestJitterWithinTheTimeoutKeepsTheWindowOpen`) then gives 1,146 a second.

Waiting for two late round trips was tried first. It gave 674 a second, but a growing queue reached half of the timeout meanwhile, and the model
of a standing queue above had 1,481 receipts and 1,523 unknown outcomes.
