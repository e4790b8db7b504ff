# A shard that the registry lost blocks the erasure of the write-ahead log

- **Found by:** an independent model-run review of the changes to `recover`.
- **Symptom:** A recovery of the registry lost a `shard create`, and one node kept its write-ahead log. Erased content of other shards stayed there, and `compact` timed out. 174df3d has this too.
- **Cause:** A wipe waits for every Raft group in the log, but the node opens only those of shards in the registry.
- **Fix:** None was attempted. The node cannot simply drop the group: its copy of the registry may lag, and the entries may be the last copy.
- **Test:** `TestShardThatTheRegistryLostDoesNotBlockErasureOfTheWriteAheadLog`, expected to fail.
