# One damaged row made a backup unrestorable

**Found by** an independent model-run test of recoveries.

**Symptom.** After one flipped bit in the middle of a backup's `.table`, `restore` exited with 5 and asked for another copy, although every record was intact. `backup --scrub` needs the running shard.

**Cause.** An open rebuilds only the rows after the last intact one, and a restore read the others as they were.

**Fix.** `Backup.ReadShard` first rebuilds each damaged row from its frame. The restore still verifies every record up to the signed head.

**Tests.** `TestRestoreRebuildsDamagedRows` and `TestRebuildDamagedRowsRestoresEveryTable`.

**Cost.** A restore reads each table two to four times more, 40 bytes for each record. A backup run does so only for the registry.
