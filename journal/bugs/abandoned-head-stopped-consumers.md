# A lost node's abandoned head stopped healthy consumers

**Found by** a recorded model-run check with a lost node that returns, and a model's review of the first fix.

**Symptom.** Consumers of the recovered history stopped with `fork_detected`, because the node serves its last signed head until it learns of the recovery.

**Cause.** Every conflict between two signed heads counted as a fork.

**Fix.** A consumer goes on if a majority has its own head with an epoch below both sizes, and no replica proves an equal or later epoch into the other head.
Ignoring every conflict after an epoch would hide later forks. The ignored head no longer counts as lag, which replaced the source every 2 s.

**Tests.** `TestAbandonedHeadNeitherStopsAConsumerNorReplacesItsSource`, `TestHeadWithAnEqualOrLaterEpochIsAFork`.

**Cost.** A conflicting head is ignored while no replica of its history answers, if the consumer's history has an earlier epoch. An abandoned head that [differs before the epoch](short-abandoned-head-stopped-consumers.md) still stops a consumer.
