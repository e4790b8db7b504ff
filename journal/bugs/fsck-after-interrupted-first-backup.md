# `fsck --backup` called an interrupted first run damage

- **Found by:** a model's review of the code.
- **Symptom:** After a run was interrupted in a new shard, `fsck --backup` reported that shard's head as missing, although everything of the complete runs was intact.
- **Cause:** Every stored shard needed a head, which only a complete run writes.
- **Fix:** An intact shard that has no head, in a file or in its state, and that the manifest does not list, is named among those that no run has copied. A head that only the state has still counts as a missing file, since a restore uses that shard; the next run writes the file.
- **Test:** `TestCheckOmitsAShardWhoseFirstRunWasInterrupted`.
- **Cost:** None.
