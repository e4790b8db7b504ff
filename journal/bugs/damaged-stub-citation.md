# Nothing found a damaged citation in a snapshot's stub

**Found by** an independent model-run review of the repair of snapshots.

**Symptom.** After a bit flipped in that field on each replica in turn, no view could restore the snapshot.

**Cause.** No hash covers the field, and only an upload or copy checked it.

**Fix.** The scan at the start and each hour compares it with the log, and copies the chunk again. `fsck` does not.

**Test.** `TestScanRemovesAChunkWhoseStubCitesAnotherPosition`.

**Cost.** The scan reads each cited tombstone once.
