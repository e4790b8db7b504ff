# A restart forgets the bar of another shard's revocation

**Found by** an independent model-run test of authority. 9733fbdfae7e lacks the bar without any restart.

**Symptom.** The operator revoked a key, rotated its own key and created a shard. All nodes restarted, and the shards with the revocation returned last. Meanwhile the new shard saved a grant of the key without `--reinstate`.
`status` named that grant after their return.

**Cause.** The new shard cannot accept the revocation, so only the nodes' pools bar the key there, and a pool is not stored.

**Still open.** Refusing grants until every shard has answered would let one shard's outage stop all enrollment. A fix needs a stored pool, or an entry that records a foreign revocation, and both are new formats.

**Test.** `TestBarOfAnotherShardSurvivesARestartWithoutThatShard` is an expected failure.
