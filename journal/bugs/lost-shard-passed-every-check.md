# A shard that a restore lost passed every check

**Found by.** An independent model-run test of backup and restore.

**Symptom.** After the restore of a backup that predates a shard, `recover --head`, `status` and `audit` passed, and a view kept answering from the
lost chain. `fsck --backup` passed a corrupt head and a missing shard.

**Cause.** Each check iterated only over what was present.

**Fix.** A kept head without its shard is an integrity failure, a view stops when its shard is gone or has another ID, and `backup.json` lists its
shards. See [the checks](../decisions/lost-shards.md).

**Test.** `test/erasure.TestShardCreatedAfterTheBackupIsReportedAsLost`, `test/erasure.TestRecoverChecksHeadsOfShardsThatWereNotRestored`,
`test/erasure.TestBackupWithoutAShardOrAValidHeadFailsItsCheck`.

**Cost.** A view does not start until the head file of a lost shard is moved away.
