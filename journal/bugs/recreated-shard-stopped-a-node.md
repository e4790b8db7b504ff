# A recreated shard stopped a node

- **Found by:** an independent model-run review of the changes to `recover`.
- **Symptom:** After a recovery of the registry had lost a `shard create`, repeating it made a node with the earlier shard exit at every start.
- **Cause:** A store with another shard ID was a fatal error.
- **Fix:** The node keeps those files, reports `replica_not_open`, and opens the replica once they are moved away.
- **Test:** `TestNodeRunsWithTheFilesOfAnEarlierShardOfTheSameName`.
- **Cost:** Until then the new shard lacks that replica.
