# Intact objects were unreadable once no complete replica was left

**Found by** an independent model-run test of the object store.

**Symptom.** Three nodes died in turn while their successors still indexed the objects. No backfill ended, and the evicted history stayed unreadable.

**Cause.** The second pass of a backfill needed a complete peer for the references, a proof and the checkpoint states.

**Fix.** Without such a peer, it follows the chain hashes backwards through the store from its own first record, verifies each object, and replays the checkpoints.

**Test.** `TestReplicaIndexesTheObjectsAfterEveryCompletePeerIsGone`.

**Cost.** That backfill reads every object, not only its postings.
