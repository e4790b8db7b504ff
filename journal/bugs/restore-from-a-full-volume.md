# A backup on a full volume could not be restored

**Found by** an independent model-run test of backup and restore.

**Symptom.** A backup filled its volume and failed. `restore` of the previous run then failed too.

**Cause.** Opening the backup's index needed space for new files.

**Fix.** On a full disk the index opens read-only, as it does for a node, and postings that it lacks stay in memory.

**Test.** `TestBackupOnAFullDiskIsRestorable`.

**Cost.** Memory for the whole index, if it must be rebuilt on a full volume.
