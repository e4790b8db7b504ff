# A lost segment stops erasure after a restore (open)

**Found by** an independent model-run test of the object store.

**Symptom.** After a restore from a store that lacks one segment, no earlier segment is read or erased, and no problem named the erasure.

**Cause.** The archiver handles only segments that the replica has indexed, and the backfill cannot pass the gap.

**Fix.** Only the report: `object_erasure_overdue` names the shard's objects once a tombstone is due while the backfill lasts. Two fixes were considered, and neither was built.
An index with a gap would answer that keys and sequence numbers are absent, and the Merkle nodes of the lost segment cannot be derived from the log's start. A separate eraser would delete only copies without the archiver's verification and majority. A node that is restored from a backup with that segment ends the state.

**Test.** `TestErasureReachesTheIntactObjectsOfARestoredShardThatLacksOne`, which is expected to fail.

**Cost.** None.
