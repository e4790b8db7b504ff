# Three wrong verdicts of `fsck`

**Found by** an independent model-run review of the fixes of `fsck`.

**Symptom.** It passed a node of the registry that lacked one store. It called a backup damaged that was killed before it wrote its head file. It kept failing for a damaged shard name in `backup.json`.

**Cause.** It counted the node's copy of the registry as a replica. It compared stubs with the head file, although `restore` uses the stored head. Nothing compared the manifest's names with the heads.

**Fix.** It skips the copy and uses the stored head. `backup` and `restore` rewrite such a manifest.

**Test.** `TestCheckDoesNotTakeTheRegistryCopyForAMissingStore`, `TestCheckReportsAStubWhoseTombstoneFollowsTheHead`, `TestOpenRepairsADamagedManifestOnlyForTheStoredRegistry`.

**Cost.** None.

**Open.** It takes a replica whose creation or deletion was interrupted for damaged. No fix was tried. `TestCheckAcceptsAStoreWhoseCreationWasInterrupted` is expected to fail.
