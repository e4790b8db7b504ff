# A cancelled move froze the membership

**Found by.** Independent model-run tests of replication and of the operator's tools.

**Symptom.** A move was cancelled while its new node copied. `status` was clean, but a node with a replaced disk never rejoined
that shard.

**Cause.** Adding the learner recorded the new set in the membership. Nodes then dropped that set from their placement, so every
leader took its registry to be behind and planned no change.

**Fix.** The placement keeps ended sets. A registry is behind only if it lacks the set that the membership names.

**Tests.** `TestWipedReplicaRejoinsAfterTheRegistryEndsTheSetOfALearner` and
`TestReleasedCountryWithOpenAndCancelledMovesResumes`.

**Cost.** None.
