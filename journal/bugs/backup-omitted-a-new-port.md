# A backup succeeded without a port that opened during it

**Found by** an independent model-run test of backups over time, on 9733fbdfae7e. c66c6c60ddc0 has it too.

**Symptom.** `backup 'nl/*'` exited with 0, and `restore 'nl/*'` of it failed with `not_found` for the port.

**Cause.** The command listed the shards first and copied the registry last.

**Fix.** The order of a run moved from the command to `Backup.Run`, which repeats until it has attempted every shard of the registry that it has copied.

**Test.** `TestRunCopiesAShardThatIsCreatedDuringIt`.

**Cost.** None. Such a run prints the registry's result twice.
