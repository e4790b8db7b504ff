# A damaged manifest blocked a whole backup

**Found by** a model's review.

**Symptom.** With one changed byte in `backup.json`, the backup did not open for `restore` or `backup --scrub`.

**Cause.** Only that file identified the backup.

**Fix.** If the stored registry has the expected ID, the manifest is written again. A changed version number is still refused, since a later format looks the same.

**Test.** `TestOpenRepairsADamagedManifestOnlyForTheStoredRegistry`.

**Cost.** The new manifest omits a shard whose records are missing at that time.
