# `fsck` passed a node without its stores

- **Found by:** a model's review of the code.
- **Symptom:** It reported no damage without `storage/`, or without the directory of a shard.
- **Cause:** It checked only the directories that existed.
- **Fix:** Each replica in the write-ahead log must have a store.
- **Test:** `TestCheckFindsMissingStores`.
- **Cost:** None.
