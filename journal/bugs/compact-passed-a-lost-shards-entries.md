# `compact` passed a lost shard's entries in the write-ahead log

- **Found by:** an independent model-run review of 7fccb55, which caused it.
- **Symptom:** A lost shard's directory was removed, and the shard created again. After an erasure of a resent event, `compact` exited with 0 while the first copy stayed in the log.
- **Cause:** Each wipe copies such a group forward, and nothing reported it.
- **Fix:** The node still wipes everything else, but `compact` fails and names it, and `status` reports `log_erasure_overdue`. A first version, 8b58ea8, exempted a shard whose directory remained; a second review showed that a renamed directory defeated it. It deletes nothing, since the entries may be the last copy.
- **Test:** The end of `TestShardThatTheRegistryLostDoesNotBlockErasureOfTheWriteAheadLog`.
- **Cost:** In that state `compact` fails for all shards of the node until its disk is replaced, as it did in cabd097.
