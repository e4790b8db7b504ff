# An I/O error at a start ended the node with a panic

- **Found by:** an independent model-run recorded check of the promises.
- **Symptom:** A failed sync of `storage/index`, or a failed rename in it, printed a Go panic in place of an error.
- **Cause:** Pebble panics after a failed sync of its directory, also in a background flush, and sometimes in the cleanup of a failed `Open`.
- **Fix:** The file system records a failed write, sync or rename, which the database's calls return, and reports success to Pebble. It ignores every later modification, so the files stay as after a crash. A panic of `Open` becomes its error.
- **Rejected:** Only hiding the error from Pebble would let it delete files that are still needed. 1efcc6b blocked the failed call instead, and was undone: a model-run review showed that the node could then hang in place of exiting.
- **Test:** `TestFailedSyncOfTheDirectoryAtOpenIsAnError`, `TestFailedSyncOfTheDirectoryInAFlushCausesNoPanic`, `TestEachFailedWriteSyncOrRenameIsAnErrorAndLosesNoSyncedPosting`.
- **Cost:** None.
