# One row or one new shard stopped a whole view

**Found by** independent model-run tests of views and of exhausted resources, on 9733fbdfae7e.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| A view with one row of 1 MB ran out of 1 GiB. | A save's last round copied the row once for each of its changes. | It copies each row once. | `TestSaveCopiesARowOnceHoweverOftenItHasChanged` |
| The process exited when a port opened while its cache disk was full. | A shard that could not be added was a final failure. | Adding a shard creates no directory for it, and each new shard is retried by itself. | `TestFollowedShardIsAddedOnceItsCacheCanBeCreatedAndKeepsItsRows` |
| After a kill, a row that waited for its history blocked the shard at the next checkpoint. | Every attached stub counted as one whose expiry is only a lower bound, and an expiry of 0, which means never, as past. | A stub that no entry has changed since it was attached has an exact expiry. Nor does a checkpoint wait for a pinned row, or one without expiry. | `TestAttachedPendingRowStallsNoCheckpoint` |

A stub that has changed since, and is past its deadline, still [needs its history](start-waited-for-a-stub.md).

**Cost.** None. An attached stub's `ErasedBy` is now the complement of its last position; 9733fbdfae7e only tests that it is not zero.
