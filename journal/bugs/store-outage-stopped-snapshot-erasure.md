# An outage of the object store stopped the erasure of local snapshots

**Found by** an independent model-run test of the core, on 9733fbdfae7e.

**Symptom.** With the store down, a recent erased event stayed in the snapshot chunks of all replicas past `erasure_deadline`. The shard had an earlier tombstone in an evicted segment.

**Cause.** A failed read of the erasure point's chain hash counted as another history. The replica then started again at position 0, and failed at the first evicted tombstone.
Sending a chunk made the same mistake, and an unreadable attestation ended the compaction before the tombstones.

**Fix.** A point that cannot be checked stays as it is. Each compaction applies the tombstones after it, and reports the failed check. If one of those tombstones is
unreadable itself, the replica deletes the shard's snapshots, which attesters can recompute. An error of the retention no longer skips the erasure.

**Test.** `TestErasureReachesSnapshotsWhileTheObjectStoreIsDown`.

**Cost.** A replica that evicts a tombstone before its next compaction, and then loses the store, has no snapshot until the next checkpoint.
