# A view deleted or refused good rows, and then could not start

**Found by** independent model-run tests of views and of clients, on 9733fbdfae7e. Past `MaxReplayLength` and without attesters, each case left the view waiting for good.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| It dropped its rows for a later snapshot, and then refused that. | The rows were deleted before the snapshot's attesters were checked. | The replacement is built beside them, and takes over when the view serves. | `TestStartTakesTheSourceOfTheModelAndLosesNoRows` |
| Without a majority, it started only with an empty cache. | A failed query of its own grants ended the start. | With rows on the shard's chain, a failed query leaves them as the choice. | The same |
| It did not start if no replica could prove its rows' position. | That error ended the start. | It takes what an empty cache would, and keeps the rows. | The same, and `TestSnapshotReplacesASavedStateAtAnEvictedPosition` |
| An attester replayed although it had attested the latest checkpoint. | It asked for a snapshot with all attestations. | It asks whether it has something to attest. | `TestAttesterResumesPastACheckpointThatItNeedNotAttest` |
| It replayed after the replicas had dropped a snapshot for its successor. | It did not search again. | It searches after each failed wait or load. | `TestStartTakesTheSuccessorOfASnapshotThatTheReplicasEvict` |
| `Open` deleted the files of the shards that `FollowedCountries` had added. | It kept only the named shards. | It starts with each followed shard that has files, unless `read` is refused. | `TestFollowedShardIsAddedOnceItsCacheCanBeCreatedAndKeepsItsRows` |
| `Close` during a rebuild lost all rows. | It deleted the shared rows although the save had failed. | It deletes them only after a save at their position. | `TestCloseKeepsTheSharedRowsIfItCannotSaveThem` |
| A large view had nothing after `Close` and a reboot. | `Close` saved at most 16 MiB. | It always saves. | `TestCloseSavesAllRowsAndLeavesOnlyLargeOnesInSharedMemory` |
| A kill between a stub and its tombstone lost the shared rows. | The commit did not say which tombstones were cited. | It has the last one. The next start serves nothing before that, and discards the rows at any rejected entry up to there. | `TestRowsWhoseStubsCiteLaterTombstonesAreAttachedAndServedOnlyAfterThem`, `TestAttachedRowsAreDiscardedIfATombstoneThatTheirStubsMayCiteIsRejected` |

The first five came from one choice that three functions made, each after the previous had deleted something. `startChoice.chooseSource` now makes it alone, and changes no rows.
An error that ends a start deletes the rows only if it refutes them; before, any error but an outage did.

A view without shared memory now [keeps its rows during a rebuild](view-without-shared-memory-lost-its-rows.md) too.

**Open.** The kept head can still [need the object store](old-cache-directory-needs-the-object-store.md).

**Cost.** `Close` of a large view takes as long as writing its unsaved rows. During a replacement, shared memory holds both sets of rows, and the earlier set keeps its erased content until the view serves.
If the tmpfs lacks that room, the process continues in private memory. Without a majority, a start waits one timeout for its grants.
The commit's metadata has one more field. 9733fbdfae7e refuses each commit in which it is not zero, since that also has the flag for open stubs.
