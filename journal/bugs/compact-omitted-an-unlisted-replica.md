# `compact` omitted a replica that the restored registry did not list

- **Found by:** an independent model-run review of earlier fixes.
- **Symptom:** After a restore to before a move, the move's target returned with its disk. `compact` exited with 0, and that disk kept the erased payload.
- **Cause:** `compact` asked only the nodes of the registry's replica sets.
- **Fix:** It also asks each other registered node for its stored shards, and fails with `already_exists` if one has the shard.
- **Test:** `TestCompactNamesAReplicaThatTheRegistryDoesNotList`.
- **Cost:** One status request for each other node. A paused one delays `compact` by up to 2 s.
- **Limits:** The content stays until the disk is replaced: that node's copy of the registry is on the abandoned history, and still makes it a present replica. A node that does not answer is not waited for, or any stopped node would block the compaction of every shard.
