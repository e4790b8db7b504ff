# A shard that the registry lost blocked the erasure of the write-ahead log

- **Found by:** an independent model-run review of the changes to `recover`.
- **Symptom:** A recovery of the registry lost a `shard create`, and one node kept its write-ahead log. Erased content of other shards stayed there, and `compact` timed out. 174df3d has this too.
- **Cause:** A wipe waits for every Raft group in the log, but the node opens only those of shards in the registry.
- **Fix:** The node cannot drop such a group: its copy of the registry may lag, and the entries may be the last copy. The log now copies its records to the end, in one atomic append that also cancels the originals and repeats a known loss of writes.
- **Tests:** `TestShardThatTheRegistryLostDoesNotBlockErasureOfTheWriteAheadLog` and `raftlog/unopened_test.go`.
- **Cost:** Each wipe writes those records again, in one batch that delays other appends and that one damaged byte loses whole. The wipe waits while they exceed half of the free space.
