# One paused node failed a backup

**Found by** an independent model-run test of backup and restore.

**Symptom.** With one node of three paused, `backup` timed out.

**Cause.** It read the registry through a stream, whose dial timeout of 16 s exceeded the backup's own timeout of 10 s.

**Fix.** It reads pages with calls that add the next replica when one is slow.

**Test.** `TestBackupSucceedsWhileAnyOneNodeIsPaused`.

**Cost.** None.
