# A line stayed superseded by one that was refused

**Found by** an independent model-run test of [the outbox's order](../decisions/outbox-order.md), which caused it. No release has it.

**Symptom.** A refused hold was repeated offline while a later line of its key was queued. The shard refused that line, and the hold still was never tried again.

**Cause.** `Enqueue` stored the hold as superseded for good, although only a queued entry had caused that.

**Fix.** It stores that only if a later entry may have been saved. Otherwise the next repeat decides anew.

**Test.** `TestQueuedEntrySupersedesARefusedOneOnlyUntilItIsRefused`.

**Cost.** None.

**Open.** A refused entry with a former receipt or signature is queued to be checked, and needs the stored flag to keep it from being appended. It stays refused, with the advice to send it as a new event.
A fix needs a second flag in the record, and was not tried. `TestLostEntryIsRetriedAfterItsQueuedSuccessorIsRefused` is the expected failure.
