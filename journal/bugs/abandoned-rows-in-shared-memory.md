# A view abandoned its rows in shared memory after a change of path or user

**Found by** an independent model-run test of views and a model-run code review, on 9733fbdfae7e.

**Symptom.** A view restarted with another path to its cache directory, or under another Unix user. Its earlier rows stayed in `/dev/shm` with payloads that were erased later, and no file named them any more.

**Cause.** `FindDirectory` compared paths as text, and `Remove` deleted the reference even if it had not deleted the directory.

**Fix.** Two paths are equal if they have the same parent directory, so the view attaches. `Remove` also deletes the rows of a cache directory that was moved.
A process cannot delete another user's rows, and root must not follow a path that such a user controls. So the view keeps that reference under another name, and reports the directory at every start until it is gone.

**Tests.** `TestErasureReachesSharedRowsAfterTheCacheDirectoryGetsAnotherPath` and `TestEachStartReportsTheSharedRowsOfAnotherUserUntilTheyAreDeleted`.

**Still open.** A stopped view keeps content that is erased later, in shared memory as in its cache directory, until its next start. No process of its user runs that could see the tombstone,
a tmpfs has no expiry, and deleting the rows at each stop would not cover a kill.
Encrypting the rows would help only under a key that the replicas hold and destroy at each tombstone. That needs a new protocol, and a view would lose all its rows after any erasure during its downtime. It is untried.
So is keeping no rows outside the process, which would fix it and cost only the speed of a restart.

**Cost.** None.
