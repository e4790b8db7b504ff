# A view with an old cache directory does not start while the object store is down

- **Found by:** an independent model-run test of the clients.
- **Symptom:** The record at the view's saved position was evicted. The view did not start, although one without a cache directory started from a recent snapshot.
- **Cause:** The start checks the saved state's chain hash, and the kept head's consistency with the current one.
- **Failed attempt:** Choosing the snapshot before the first check passed the test below. On real processes the view then restored and stayed in `replaying`, probably at the second check, whose proof needs hashes of the evicted segment. Skipping that check would accept a fork or rollback, so the change was dropped.
- **Test:** `TestSnapshotReplacesASavedStateAtAnEvictedPosition` is expected to fail.
