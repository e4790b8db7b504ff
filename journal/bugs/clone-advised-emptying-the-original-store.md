# A copy of a cluster advised emptying the original's store

**Found by** an independent model-run test of object stores.

**Symptom.** Nodes on copied disks, with a copy of the store, called the original's live store a former one, and said to empty it.

**Cause.** The record of used stores is copied with the disk, and a node cannot tell that it is a copy. The remedy assumed that it is not.

**Fix.** The remedy first names that case, in which only the node's file is deleted. The procedure for copies now deletes `object-stores/`.

**Test.** `TestCompactTellsAnotherURLOfTheOnlyStoreFromACopyOfIt`.

**Cost.** None.
