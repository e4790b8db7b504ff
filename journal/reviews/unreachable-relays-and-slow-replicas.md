# Unreachable relays and slow replicas (model-reviewed)

An independent model-run test with real processes, each in its own network namespace. They shared four cores of a machine with a load average of 20 to 300, so the times are upper bounds.
Each run compared every receipt with the log. The kernel had no `netem`, so slowness came from `SIGSTOP`, and no link had a constant delay.

## Slow replicas

| Case | Result |
|---|---|
| Three replicas: a slow leader, two slow ones, and the leader killed or paused beside a slow one | No append failed. At most one election for each fault. |
| A writer that reaches only the slow replica | Served throughout. Once a move had removed that replica, it stopped with `unknown` and the names of the new ones. |
| A move to a slow node; a drain of the only fast one beside two slow ones | Both finished, with two elections each. |
| Two replicas, either slow | The leader stayed. |
| Five replicas | [A slow leader kept its leadership](../bugs/slow-leader-of-five-kept-its-leadership.md). Fixed. |
| One, two and three nodes upgraded from 8709d7a4, with writers of both versions | No append failed. A slow follower is left out once it and another node are upgraded. |
| `bench` with a slow leader of five, and with a slow replica beside a killed or paused one | No error or violation. |

A follower that was stopped for 150 to 250 ms at a time, for 85% of the time, was left out, but the one `status` during that time had no `slow_replica`.

## Fan-out

These runs had 20 or 21 views, 300 events/s, and an egress budget of 1 MB/s.

| Case | Result |
|---|---|
| All views behind a port mapping with source and destination NAT | No view trailed by 0.1 s. The replicas sent 6 MB/s, and `relays_unreachable` named all 20. |
| The same with `--advertise :PORT` or `IP:PORT` | 0.9 MB/s. One former address was still reported 10 s after the restarts, and gone after 35 s. |
| An advertised address of another view, of a node, or of no host | Exactly those three were reported. |
| Eight invalid values of `--advertise` | Exit code 2, with the expected form |
| A replica killed, and then two relays paused | No other view trailed by 0.1 s. |
| Six views firewalled or on loopback, a third of all cut off, and then a replica killed | The others trailed by at most 0.22 s. All were current after the return. |
| A rolling upgrade with old and new views, `finalize`, and a replica killed at levels 4 and 5 | No sampled view trailed by 0.1 s. A view that was revoked during the outage exited with 3. |

No run downloaded a snapshot through unreachable relays.

## Promise campaigns

| Campaign | Seed | Build | Result |
|---|---|---|---|
| `SeededFaults` | 50731 | 8bc4f128 | Passed |
| `FiveReplicasAndGateways` | 50731 | 8bc4f128 | **Failed** |
| `FiveReplicasAndGateways` | 50731 | With 7069be6e and the fix above | Passed, also with logging of the conditional results |
| Both of those | 81442 | The same | Unfinished: `go test` timed out after 12 minutes at a load average of 200 to 300, before the checker ran |
| Both, and `SeededDiskFailures` | 27719 | The same | Passed |

In the failure, a conditional writer saved nothing for two minutes, while the four cores also ran the other campaign and four clusters. The log shows that the three conditional writers
mostly got 35 to 130 results a second of the 150 that they offered, and that a plain writer trailed by up to 5.5 s. Plain writers change each contested key about every 2 s, so a condition that waits in a backlog for longer nearly always fails.
The checker did not run. Jitter that closes the Writers' windows is a likely cause of the backlog, and 7069be6e changes that: with five noisy nodes and the campaign's timeout of 750 ms,
Writers without it had an ack p50 of 157 to 359 ms, and those with it 92 to 192. But admission also takes jitter for a queue (see the README's known issues), and with seed 81442
at a load average of 300, single faults still took over a minute. So the later passes do not show that the cause is gone.

## Changed tests

| Test | Change | Verdict |
|---|---|---|
| `TestDistantSitesAreNotSlow` | 28c88f28 removed its expected failure. Since 5e17ca16 a distant leader must hand over. | Intended, but that case checked `status` for only the last 4 of its 5 s. It now checks throughout, and 5 s after the handover. |
| `TestStarvedLeaderHandsOverOnlyToAFasterMajority` | Deleted with the wakeup timer | Six of its seven cases have counterparts in `TestVerdictsFollowTheMachines`, and the handover is in `TestMildlySlowLeaderHandsOverOnceAndReturns`. A starved node with timely appends is now left out on purpose. The limits are longer, as documented: 2 s in place of 0.7 for the verdict, and 2 s in place of 0.5 for its end. |
| `TestVerdictsFollowTheMachines` | New, with 4 seeds | With 60, 5 of its 1,200 runs fail, all with three nodes: four wrong verdicts among slow machines, and one verdict after more than 2 s. So it checks the usual case, and its limits are no bounds. |
| Five tests and a fuzz target of `slowness_test.go` | Moved to `link_test.go` and `left_out_test.go` | As strict. The round trip is 50 ms in place of 150, and must still be exact. |
| The end-to-end simulation's `TestMain` | Reports no CPU time | Necessary in virtual time. Only the model of Monitors covers a saturated node. |
| `TestTraceStagesSumToTheMeanVisibleLatency` | New stages, with their p99 | It no longer checked the number of traces or the shard's name. Restored. |
| The tests that 310d83a5 and 502f9cda changed | New types, stub methods and helpers | No assertion changed. 1788ed1f and e5f2401e changed no existing test. |
