# Former replicas went unnoticed in a recovery

**Found by** a model-run review of `recover`.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| `recover` counted a former replica as lost while its store could not open, for lack of space or of the object store. | A node's status listed only running replicas. | `recover` also asks for the stored shards, and refuses until the replica opens or its node is named as lost. | `TestRecoverWaitsForAFormerReplicaThatIsStoredButNotOpen` |
| A former replica with more records than the recovered shard reported no `former_replica_fork`. | It compared chain hashes only once its successors had reached its position. | It also reports a leader of a later generation that has applied its inherited log and ends earlier. | `TestFormerReplicaThatIsLongerThanTheRecoveredShardRaisesAnAlarm` |

**Cost.** `GetStatus` has two more fields. A node of e21c547 lists no stored shards.
