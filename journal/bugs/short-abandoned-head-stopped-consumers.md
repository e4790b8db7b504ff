# An abandoned head that differs before the epoch stops consumers

**Found by** a model-run review of [the fix for abandoned heads](abandoned-head-stopped-consumers.md). The bug is open.

**Symptom.** A recovery keeps uncommitted entries, and records its epoch after them. A lost node had signed another entry at one of those positions, and its head stops consumers with `fork_detected`.
So does the head of a recovery that a later one with a longer base has overruled.

**Cause.** The epoch records the size of its base, and not how much of that was committed. A consumer cannot tell that head from a real fork before the recovery.

**Tried.** Letting the last epoch explain every conflict. That [hid real forks](recovery-hid-an-earlier-fork.md), which is worse, and was undone.
A fix needs the last signed size in the epoch, which is a new format.

**Test.** `TestAbandonedHeadThatEndsBeforeTheEpochStopsNoConsumer` is the expected failure.
