# A rewrite of the Raft log stalled a full disk for good

**Found by** a model's review: `TestNodeWithZeroBytesFreeDeletesAReplicaThatHasMoved` failed in one of six runs under load.

**Symptom.** The node deleted the moved replica's store and both ballasts, but kept `disk_full` and `disk_stalled`.

**Cause.** In a slow run, the first wipe of the write-ahead log was waiting for the lagging replica. The released ballast let one sync succeed at an early position, and the replica then rewrote its
100 MiB of unstored entries. That write waited for space, ahead of the replica's removal record, and took all that the node freed.
The review suspected a wipe that `Remove` skips after its timeout. That does not explain the stall, and the log drops a removed group's files without a wipe.

**Fix.** A requested rewrite of 4 MiB or more starts only if it fits half the free space, like the copy of an unopened group. Otherwise the request is repeated, and shrinks with each sync.

**Test.** `TestLaggingReplicaRewritesNoEntriesThatDoNotFitTheDisk` requests the rewrite directly. A first version with a real wipe kept the node full in two of three runs without the fix, but its setup depended on timing.

**Cost.** On a full disk, the wipe waits until a lagging replica has stored its entries, or is removed. The deferral also [blocked erasures](deferred-rewrite-blocked-an-erasure.md).
