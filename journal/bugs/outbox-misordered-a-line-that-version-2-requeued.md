# A line that an earlier version had requeued preceded all others

**Found by** an independent model-run test of the outbox's order after restores.

**Symptom.** An earlier version requeued a lost hold, and this version uploaded it. After a second restore, the repeat put it before its earlier release.

**Cause.** The counter in the earlier queue key was stored as the queue order, and is below every position.

**Fix.** Such a record is saved without a queue order, so its position stands in, as if the earlier version had uploaded it.

**Test.** `TestEntryThatAnEarlierVersionRequeuedFollowsEarlierPositions`. No cost.
