# A longer copy hid the intact object

**Found by** an independent model-run test of the object store.

**Symptom.** A restored replica could not read a segment although one store had it intact.

**Cause.** The listing gave both copies the larger size.

**Fix.** An object is listed once for each size, and readers try each.

**Test.** `TestRestoredReplicaUsesTheIntactCopyOfAnObjectWithTwoSizes`, `TestMirrorListsEachSizeOfAnObject`.

**Cost.** None.
