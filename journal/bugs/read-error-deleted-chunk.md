# One failed read deleted a snapshot chunk

**Found by** an independent model-run review of the repair of snapshots.

**Symptom.** After one `EIO` on a shard with one replica, new views had no snapshot.

**Cause.** The error counted as damage, and a damaged chunk is removed.

**Fix.** Such a file counts as missing, but stays until a read succeeds or a copy replaces it. An erasure still removes one that it cannot read, since it may hold erased rows.

**Test.** `TestUnreadableChunkStaysUntilItIsReadOrReplaced`.

**Cost.** None.

## Manifests and composites

**Found by** a second model-run review.

**Symptom and cause.** A start removed a manifest or a composite after any read error, and then the chunks that only it listed.

**Fix.** A start removes only a malformed file. While one is unreadable, all chunks of the start stay, and each retention pass reads it again. Keeping them must not hide rows from erasure, so a tombstone still removes a file that is unreadable then, with its chunks. The indexes and a view's saved state are also discarded after a read error. That stays, because the same process rebuilds them from the log.

**Tests.** `TestUnreadableManifestStaysAtAStart`, `TestSnapshotIsServedAndErasedAfterAReadErrorAtAStart`, `TestUnreadableManifestHidesNoRowFromErasure`.

**Cost.** Superseded chunks of the start keep their space until the file is read, replaced or removed.
