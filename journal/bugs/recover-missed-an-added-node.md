# `recover` missed a node that was added after the backup

- **Found by:** an independent model-run test of `recover`.
- **Symptom:** That node was down during a restore. `recover` lost its 100 receipts without `--lost-node`.
- **Cause:** Only the nodes of the restored registry were asked.
- **Fix:** While the registry has no leader, a recovery that accepts a loss also asks the command's seeds, which `node add` updates. It refuses if an unlisted one is silent, and waits while one has a longer registry. With seeds as old as the backup, nothing shows that node.
- **Test:** `TestRecoverWaitsForANodeThatWasAddedAfterTheBackup`.
- **Cost:** An obsolete seed needs `--lost-node ADDRESS` in such a recovery.
