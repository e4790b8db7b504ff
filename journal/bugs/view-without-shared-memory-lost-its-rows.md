# A view without shared memory lost its rows if it stopped during a rebuild

**Found by** an independent model-run test of views; it was a known issue.

**Symptom.** The next start needed a snapshot or a replay. While the object store is down, a rebuild lasts for the whole outage.

**Cause.** A tombstone deletes the saved state, and a save waited until no row was pending.

**Fix.** A save writes a pending row as a stub, with only its permanent fields. A start resumes its rebuild with the code that does so for rows in shared memory.

**Tests.** `TestPendingRowIsSavedWithoutItsContent` and `TestManifestOfAnEarlierReleaseOpensAndANewOneIsRefusedByIt`.
`TestCloseKeepsTheSharedRowsIfItCannotSaveThem` used a pending row to make its save fail, and now uses a write error.

**Cost.** The manifest has another authentication key, so earlier releases refuse the state; they would read a stub as an empty row. Their states still open.
A kill between a tombstone and the next save still leaves no state, since no file may keep the erased content.
