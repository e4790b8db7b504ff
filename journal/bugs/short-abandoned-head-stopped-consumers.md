# An abandoned head that ended before the epoch stopped consumers

**Found by** a model-run review of [the fix for abandoned heads](abandoned-head-stopped-consumers.md).

**Symptom.** A recovery keeps uncommitted entries, and records its epoch after them. A lost node had signed another entry at one of those positions, and its head stopped consumers with `fork_detected`.

**Cause.** Only an epoch within the size of that head counted as its explanation.

**Fix.** The consumer's last epoch counts, wherever it is. The other history still must have no equal or later one.

**Test.** `TestAbandonedHeadThatEndsBeforeTheEpochStopsNoConsumer`.

**Cost.** After a recovery, a consumer logs a warning for an earlier fork, and does not stop. That already held for any longer head of such a fork.
