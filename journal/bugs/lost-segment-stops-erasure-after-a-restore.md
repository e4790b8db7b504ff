# A lost segment stopped erasure after a restore (partly open)

**Found by** an independent model-run test of the object store.

**Symptom.** After a restore from a store that lacks one segment, no sealed segment was read or erased, and no problem named the erasure.

**Cause.** The archiver handles only the segments that the replica has indexed, and the backfill ended at the first missing object.

**Fix.** The backfill starts its prefix after the lost segment. It takes the Merkle frontier there from the inclusion path of that segment's stored head, and checks it against the root at the log's start. The later segments are then read and erased as usual, and the backfill keeps trying the earlier ones.

**Still open.** The segments before the lost one are not erased. `object_erasure_overdue` names them once a tombstone is due. A log has one base, and an index with a gap would answer that keys and sequence numbers are absent. A separate eraser would delete only copies without the archiver's verification and majority. Restoring one node from a backup with that segment ends the state.

**Tests.** `TestRestoredReplicaReadsAndErasesTheSegmentsAfterALostOne`, `TestAdoptionAfterALostSegmentResumesAfterEachFailedRequest`, `TestWrongFrontierOfALostSegmentIsDiscarded`, `TestStoredHeadGivesTheFrontierAtTheEndOfItsSegment`. `TestRestoredReplicaErasesTheSegmentsBeforeALostOne` is expected to fail.

**Cost.** None without a lost object.
