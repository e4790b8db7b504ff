# A restart forgot the bar of another shard's revocation

**Found by** an independent model-run test of authority. 9733fbdfae7e lacks the bar without any restart.

**Symptom.** The operator revoked a key, rotated its own key and created a shard. All nodes restarted, and the shards with the revocation returned last. Meanwhile the new shard saved a grant of the key without `--reinstate`.
`status` named that grant after their return.

**Cause.** The new shard cannot accept the revocation, so only the nodes' pools bar the key there, and a pool was not stored.

**Fix.** Each node appends its pool to the file `revocations`, and reads it before it opens a replica. Refusing grants until every shard has answered would let one shard's outage stop all enrollment.
The file is a cache of signed entries: damage drops the rest of it, and a failed write is repeated.

**Tests.** `TestBarOfAnotherShardSurvivesARestartWithoutThatShard`, `TestFileKeepsTheRevocationsBeforeAnyDamage`.

**Cost.** A new file of up to 128 MiB, which earlier releases ignore, and one signature check for each revocation before a node serves. A revocation now outlasts a recovery that loses it in every shard, if any node keeps its disk.
