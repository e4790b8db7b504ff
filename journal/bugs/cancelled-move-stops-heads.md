# A cancelled move stopped all heads

**Found by.** Independent model-run tests of replication and of the operator's tools.

**Symptom.** After `shard move --cancel`, with the new replica already voting or promoted meanwhile, entries were committed but no
head covered them. On the registry, that ended all administration.

**Cause.** The cancellation ended the newer set, and nodes dropped it from their placement. The Raft group had activated that set,
so each node took its own registry to be behind, for good. The command could not prevent that, because its check and its entry are
not atomic.

**Fix.** A cancellation is a move back. One entry ends the old set and adds its nodes again as the newest set, and a second ends
the abandoned set once no replica publishes under it. Ending the abandoned set at once would invalidate the heads that nodes sign
until they hear of it. Nodes also keep ended sets in their placement and converge to the newest open one, which repairs a shard
that an earlier cancellation left behind, without a command.

**Tests.** `TestCancellationAfterTheNewReplicaVotedRestoresTheOldSet`,
`TestShardReturnsToTheOldSetWhenTheRegistryEndsTheActiveOne` and `TestReleasedCountryWithOpenAndCancelledMovesResumes`.
`TestRandomFaultsWhileMovesAreCancelled` and `TestPromisesHoldWhileMovesAreCancelled` cancel moves among other faults.

**Cost.** A cancellation takes two registry entries, and waits for the shard. A move can now be cancelled after its new replica
votes, unless that replica runs and the old one does not.
