# A backup could not repair a record that was erased since

**Found by** an independent model-run test of backup and restore.

**Symptom.** A backed-up record had a flipped bit, and its key was then erased. Every `backup --scrub` exited with 5, and the backup never advanced.

**Cause.** The repair needed the new tombstone, and copying that needed a verifier, which was replayed from the damaged record.

**Fix.** With `--scrub`, that verifier is replayed from the replicas and compared with the backup's chain hash. The repair follows the copy.
A model-run review found that a damaged last row or `state` file had the same effect. The scrub now salvages such a shard, once the cluster is known to extend it.

**Tests.** `TestScrubRepairsARecordThatWasErasedSince`, `TestScrubRepairsTheLastRowAndTheStateFile`.

**Cost.** None.
