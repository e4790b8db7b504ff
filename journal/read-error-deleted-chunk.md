# One failed read deleted a snapshot chunk

**Found by** an independent model-run review of the repair of snapshots.

**Symptom.** After one `EIO` on a shard with one replica, new views had no snapshot.

**Cause.** The error counted as damage, and a damaged chunk is removed.

**Fix.** Such a file counts as missing, but stays until a read succeeds or a copy replaces it. An erasure still removes one that it cannot read, since it may hold erased rows.

**Test.** `TestUnreadableChunkStaysUntilItIsReadOrReplaced`.

**Cost.** None.

**Open.** A second review showed that a start still removes a manifest that it cannot read, with its chunks. No fix was tried; keeping it would hide those chunks from erasure. `TestUnreadableManifestStaysAtAStart` is expected to fail.
