# `backup` of a port kept its erased earlier events

- **Found by:** an independent model-run test of the operator's tools.
- **Symptom:** `erase`, `compact` and `backup` of a port exited with 0, and a payload from before its opening stayed in the directory.
- **Cause:** `erase` and `compact` cover the country's shard that holds those events, but `backup` updated only the port.
- **Fix:** `backup` also updates that shard if the directory has it.
- **Test:** `TestBackupOfAPortErasesItsEarlierEvents`.
- **Cost:** The key then needs the `read` permission in both shards, and the port's backup exits with 1 while the country's shard is down.
