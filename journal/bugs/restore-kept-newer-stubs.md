# A restore kept the stubs of an interrupted one

**Found by** an independent model-run test of backup and restore.

**Symptom.** A restore failed on a damaged backup and advised another copy. Restoring an older one into the same directory exited with 0, but an event was a stub that cited a position beyond the log, and the peers refused the shard.

**Cause.** The first run had stored records beyond the end of the older backup. The second cut them to length and read nothing.

**Fix.** `restore` starts afresh if the interrupted restore came from a longer backup, once it has verified the head of the shorter one.

**Test.** `TestRestoreOfAnOlderBackupKeepsNoStubOfAnInterruptedRestore`.

**Cost.** Such a restore reads the whole backup.

A model-run review found the same symptom if the node started between the two restores, which sets the records aside. They then look like the node's own,
so `restore` refuses if they, or the tombstones that their stubs cite, go beyond the backup (`TestRestoreRefusesSalvagedStubsWhoseTombstoneTheBackupLacks`).
