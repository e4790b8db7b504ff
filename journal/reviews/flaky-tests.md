# Tests that failed only on a busy machine

Three tests failed in CI (`-race`, four packages at once, 32 cores) after they had passed alone. CI kept 12 KB of output,
which held one message and the last eleven lines of one node's log.

## Method

The tests ran pinned to 14 cores, first 24 clusters at once, and then as whole rounds of the suite. Alone on those cores,
29 of 29 runs of the two promise tests passed, so repetition without overload found little.

## Causes

| Test | Cause | Change |
|---|---|---|
| `TestCheckerCatchesAMissingRestartRule` | The defect made `isUnconfirmed` always false. A founder that a reconnect froze then never resumed, so the defective cluster did not start (2 of 3 overloaded runs, with CI's log lines). | The defect is `TrustDisk`. |
| `TestCheckerCatchesAMissingFsync` | No receipt is lost if a store sync just precedes the power loss (1 of 116 runs). The test's appends also had the default timeout of 10 s (1 of 3 overloaded runs). Which one CI met is unknown. | The scenario repeats until the log ends before a receipt. The tests' clients have long timeouts. |
| `TestCheckerCatchesReceiptsBeforeTheCommit` | The isolated node acknowledged nothing, probably because an election had deposed it. | The scenario repeats until it has acknowledged an entry. |
| `TestCompactNamesAnObjectOfALostHistory` | `compact` retried an error that only an operator can remove, and an attempt that the deadline interrupted replaced the reason. | It fails at once, and otherwise keeps the last answer. |
| Tests of relays | A consumer tries a configured relay once. One timeout, or one range that the relay lacks, leaves it on a replica. | The tests start another consumer. |
| Campaigns, and the operations guide | The log grows with the test's duration, so replaying it takes the square of the slowdown, and two minutes passed. | `NewWholeLogContext` |
| `TestPromisesHoldWhileTheObjectStoreFails` | A replay got no page in two minutes. A page spanned every segment within 1 MiB, each with its own requests, and a replica sends no keepalive while it reads. That this exceeded the consumer's longest silence timeout, 6.4 s, is inferred from the code and was not reproduced. | A page ends with its evicted segment. |
| `TestRebootedNodesWaitForTheirPeersOrForRecovery` | A reconnect suspended the recovered generation before it had two voters. | The test recovers again, as an operator must. |
| `TestRecoverKeepsEveryReceiptAfterARebootWithACorruptLog` | Ten slow appends outlasted the 10 s after which a node first wipes its log, in each of five attempts. | The test damages the oldest of eight entries that remains. |
| `TestPromisesHoldWhileTheObjectStoreFails`, again | A new segment was not evicted within two minutes. A backlog of rewrites was the guess, and a longer timeout the change. The next run stalled at the same fault for over seven minutes: a backfill needed every object over its 32 local segments to be current in one pass, and erasures always superseded one. | The longer timeout is reverted. The cause was [a reference that stayed superseded](../decisions/object-store.md#a-second-review-lost-objects). |

The first guess for CI's log lines was that the nodes had lost everything and founded the shard again. They were those of the first start.

## The load itself

`go test` runs as many tests of a package at once as there are cores, so `-p 4` allowed 128 clusters on 32 cores.

| Round on 14 shared cores | Tests that failed |
|---|---|
| `-p 4 -parallel 14`, stopped after 19 minutes | 8 |
| `-p 4 -parallel 4`, with the changes for those | 1, in 21.5 minutes and 205 minutes of CPU time |

CI now runs one test for each core. A semaphore of clusters across packages was not built: tests that start two clusters could deadlock on it.

## The longer timeouts and the repetitions were undone

They weakened the tests. Clients have their default timeout again, a replay gets two minutes, and the scenarios of the relays, the defective
builds and the reboot run once. The build without fsync now skips the store's syncs too, and [one `recover` suffices](../bugs/recover-needed-a-second-run.md).

With a load average of 150 to 190 from other work, three tests then exceeded the two minutes of their final replay. So CI runs packages with clusters
one at a time. Each promise test has its own process, because their recorders slowed each other under the race detector.

## A record that was read without the store

In one CI run, `TestEvictedEventsUnderAnotherHostsLink` got a complete erasure although the store was offline, so its fault had missed. The node presumably
still had the record in memory. The test now restarts the node when it takes the store away.

## Undetectable damage in the test of a reboot with a corrupt log

`TestRecoverKeepsEveryReceiptAfterARebootWithACorruptLog` once waited in vain for `status` to name `recover`. No node logged damage, and the former leader confirmed its disk with a floor,
after all three had started. The test assumed that later receipts imply later batches in the leader's log, but followers commit without its disk. A flipped bit in the last batch
is a torn write, and one in a recycled file is nothing; the logs do not tell which happened. The setup now requires a `CorruptionError` from `wal.Check`.
`TestRebootWithACorruptLastBatchKeepsEveryReceiptWithoutRecover` covers the last batch: the shard waits for the only other copy and loses no receipt.

`TestFewDeletedRowsKeepTheirPagesAndManyReturnThem` failed one full run, and 192 of 480 runs on four contended cores. It took the file's full size while [the next blocks](../decisions/row-page-faults.md) were still being allocated.
It now waits for those goroutines before each measurement, with the same limits and workload, and passed all 480. Nobody else has reviewed that change.
