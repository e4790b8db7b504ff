# Review of conditions from local state, and of admission under overload

An independent model-run test with real processes, on a machine with a load average of 70 to 330, and a model review of the changed tests.

## Conditions

No fault was found. Writers pipelined conditional and plain entries to two ports, while others appended the same keys to the country's shard. One port shared no node
with that shard. A checker compared each result with the three logs: a saved sum had to equal the port's previous position plus a country position that was current
during the call, and a refusal needed an instant at which the condition was false. It also checked order, loss and duplicates.

| Run | Saved conditions | Refused | `get` with a minimum position |
|---|---|---|---|
| Two openings; leaders of each shard paused, cut off, killed or wiped; lost receipts (b0d873c0) | 16,119 | 16,166 | 155, none stale |
| The same with erasures, evicted indexes, and a store that fails or hangs (b0d873c0) | 17,344 | 17,921 | 198, none stale; 2 refused |
| The first again, after 5b0e34aa | 25,449 | 9,938 | 490, none stale |
| A rolling upgrade from 8709d7a4, `finalize`, and a kill | 2,343 | 1,085 | Not run |

After a recovery that lost the key's latest event in the country's shard, both ports refused the earlier sum and saved the new one.
10,000 pipelined conditions took 0.8 to 1.1 s with keys of 10 bytes, and 1.1 to 1.6 s with keys of 1,024.

## Overload

Up to 500 writers with their own grants kept backlogs for 25 s, against three nodes on one or two cores. No revocation, light append or read failed, and a node's anonymous memory
stayed below 750 MB, or 1.5 GB with 100 writers of 900 kB entries.

- Snapshots were attested in 3 to 21 s. Beside entries of 900 kB, an attestation twice missed a timeout of 25 s; the views' logs showed progress.
- 400 small backlogs leave a pipelining writer of 900 kB entries less than one entry for each timeout, so most of its entries end as unknown. An entry is refused for its wait only at its turn, and counts towards its grant's share even then.
- Since 5b0e34aa, a writer with a single such entry pending has no share while few others are interactive. Five of them saved 993 entries in 20 s, against 38 before, which was 80% of the bytes. The slowest small backlog got 95 entries, against 748. These are single runs.
- With the 420 writers' own process on a ninth of a core, some saved nothing.

## "A writer has saved nothing" with seed 50731

`TestPromisesHoldWithFiveReplicasAndGateways` and `TestPromisesHoldUnderSeededFaults` had failed so at 77721b62, on three overloaded cores. Both passed at b0d873c0 on three busy cores.
With two copies of both on those cores, a wait for receipts lasted over 80 s there. After 5b0e34aa, one copy of the second test reached the limit of 120 s, and failed as before.
The other runs under that load were stopped before their end.

A sample of each awaited writer's results, every 8 s, shows the cause. The writer that failed was conditional, and got `condition_failed`, which needs its fallback's receipt, 15 to 65 times a second.
The plain writers saved entries at similar rates. Each offered 50 a second, so its backlog was 2 to 16 s long, and its conditions were stale before they were sent.
In all 211 samples at b0d873c0 the awaited writer was getting receipts too, and in 191 it was conditional. `WaitForReceipts` counts only a met condition, and thus needs each contender to win a race, which no document promises.
The test is unchanged, since counting a fallback's receipt would make it less strict.

## Changed tests

| Test | Verdict |
|---|---|
| `TestPollDoesNotWaitForAHangingStore` | Its replacement polled only before any request was pending, and ignored the positions of `AwaitLastEvents`. Both are restored. A poll that waits for the pending request now fails it. |
| `TestPendingLookupDelaysOnlyItsOwnCondition` | The retry hint went with its mechanism, but nothing tested a lookup that fails. `TestFailedFetchRefusesOnlyItsOwnCondition` is the only test of the package that fails if that error is dropped. |
| `TestBacklogKeepsAMinimumRateWithJitter`, `TestCongestedPipelineHoldsEntriesUntilAReceiptOrAFullBatch` | As at dc62ca92 again. |
| `TestBacklogFillsABottleneckWithJitter` | An expected failure again, with the same limit. The pinned utilization fell from 0.077 to 0.066. |
| `TestOverloadByManyWritersKeepsTheThroughputAndAShortWait` | Its case of 1,500 writers passed until 5b0e34aa. It is now an expected failure with the same limits, and a known issue. |
| `TestBackgroundWorkKeepsItsFloorOnlyWhileTheNodeIsCongested` | Moved, with the same limits. |
| `TestEachRelapseMultipliesTheTimeWithoutLeadership` | Follows the factor of 4, and is still exact. |
| Simulations | One case was added, and no limit changed. |

The case "egress of the leader" of `TestSlowReplicaDelaysAppendsOnlyBriefly` failed in 1 of 106 runs, and in 1 of 90 at dc62ca92. An entry that was sent just after the recovery time of 1.5 s took 121 ms, against a limit of 50. The cause is not known.
