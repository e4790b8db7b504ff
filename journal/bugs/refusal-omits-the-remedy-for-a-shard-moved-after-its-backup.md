# A refusal omits the remedy for a shard that moved after its backup

**Found by** an independent model-run test of the fix for [a shard that resumed before its registry](shard-resumed-before-its-registry.md).

**Symptom.** The recovered registry had moved a port since its only backup. `recover` asked for a newer backup, and `restore` named the removed nodes.

**Cause.** `restore` places a shard by the backup's registry, and `recover` does not know the backup.

**Still open.** No fix was tried, for lack of time. docs/backup.md gives the remedy: back the registry up into the same directory, and restore on an emptied present replica.

**Test.** `TestPortResumesAfterAMoveThatFollowsItsOnlyBackup` has the expected failure, and runs that remedy.
