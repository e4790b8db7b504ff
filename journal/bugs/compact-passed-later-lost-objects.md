# `compact` passed a lost history's objects after the end of the log

**Found by** an independent model-run test of the operator's tools.

**Symptom.** After a restore from a backup that was two segments old, `compact` exited with 0 once the first unknown object was deleted. The second held events of the erased key.

**Cause.** `WaitUntilErased` ignored an unknown object that starts after the compacted position, although all events of a lost history precede the tombstone in time.
A replica whose position no majority had confirmed also took such an object for one of its own history.

**Fix.** Every unknown object of a segment fails `compact`. A listing that needed a majority's confirmation and lacked it is repeated before `compact` succeeds.

**Test.** `TestCompactNamesALostObjectAfterTheEndOfTheLog`, `TestRequestedListingWaitsUntilLaterObjectsAreClassified`.

**Cost.** After `compact`, a replica with such objects lists the store at each step until it reaches a majority.
