# A view with an old cache directory does not start while the object store is down

- **Found by:** an independent model-run test of the clients.
- **Symptom:** The record at the view's saved position was evicted. The view did not start, although one without a cache directory started from a recent snapshot.
- **Cause:** The start checks the saved state's chain hash, and the kept head's consistency with the current one.
- **Fixed part:** If no replica can prove the saved state's position, the view [takes a snapshot and keeps its rows](view-gave-up-good-rows.md). `TestSnapshotReplacesASavedStateAtAnEvictedPosition` asserts that.
- **Open:** The view then stays in `replaying`, because the consistency proof of its kept head needs the chain hashes of an evicted tile. Without the head file it starts. Skipping that check would accept a fork or rollback. A fix needs replicas that keep every chain hash, 32 bytes an entry, on their own disks.
- **Test:** `TestViewWithAnEvictedKeptHeadStartsWhileTheStoreIsDown` has the expected failure, on real processes.
