# A node with no free byte kept a replica that had moved away

**Found by** a model's rerun of earlier cases, on real processes. 6ee425e9 has it too; 9733fbdfae7e was not run.

**Symptom.** One node of three had a disk of 256 MB, and appends of 10 KB filled it. `shard move` exited with 0, but the node kept the replica, and 0 bytes stayed free for the 25 or 60 s that each run waited.
All 5 runs that reached 0 bytes failed, one of them on 6ee425e9. The 21 that kept at least 3 MB free passed.

**Causes and fixes.** The first row filled the disk, and each other one alone would have kept it full.

| Cause | Fix |
|---|---|
| The followers' budget applied only below the reserve. When `disk_full` cleared, a lagging replica received more than the reserve before the next check of the disk. | The budget always applies. |
| The node acted only on a stored version of the registry, so it never saw the move. | A version that is verified, but finds no space, suffices to retire a replica. The successors are asked as before, and nothing else uses that version. |
| The deletion first waited for a write of the write-ahead log. | It waits 10 s, and then deletes the store. A crash in between leaves a log without its store, as the loss of that directory does. The founding floor precedes the log's removal record. |
| The index was deleted before the records, which needs space, and that error stopped the node. | The records go first, and the rest is repeated later. If the disk is still full, the node deletes its last ballast, since the log must write before it drops a file. |

The last step came from a first version of the test, in which all the replica's bytes were in the log and the node had no ballast. That state still needs a few free blocks from outside; a node has its ballast from 10 s after its start.

**Tests.** `TestNodeWithZeroBytesFreeDeletesAReplicaThatHasMoved`, `TestFollowersAboveTheReserveStoreNoMoreThanFitsBetweenTwoDiskChecks`. With only the last three rows, a run on real processes reached 0 bytes and had its space again 11 s after the move.

**Cost.** Followers store at most a third of the free space above 48 MiB, plus 8 MiB, in each 250 ms: 300 MiB/s at the default reserve. Each Raft message takes one more mutex.

**Still open.** The state without a ballast has the expected failure `TestRemovalOfAGroupFreesItsFilesWithZeroBytesFree`. A fix must let the log drop files before the removal record is durable, which changes what its recovery may assume.
