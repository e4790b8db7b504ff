# A restore uploaded content that was erased since its backup (partly open)

**Found by** a model-run reading of `restore --upload-missing`.

**Symptom.** The store had lost a segment. The restore uploaded it from a backup with an event that `compact` had since erased, although the store had that tombstone.

**Cause.** The upload applied only the backup's tombstones.

**Fix.** Before its first upload for a shard, the restore verifies the store's records that continue the backup, takes the owner's history as `recover` would, and applies its tombstones.
If a recovery then gives up one of those, `status` names the erasure to repeat, as for any object that was rewritten for a lost tombstone.
It also applies the tombstones in chunks and objects after a lost one, if a signed head covers them. No hash links those to the backup, so they count only if the backup's epoch owns the store and they are not older than its end.
It then asks the shard's other nodes for their signed heads, and replays the records from the end of the store's to the longest head, unless that history precedes the store's owner.
An independent model-run test of recoveries found that this missed replicas that had moved since the backup, if the store had no later registry. The restore now also takes the nodes and signers from the longest registry that a seed or a known node serves.

**Tests.** `TestRestoreUploadsNoContentWhoseTombstoneOnlyMovedReplicasHave`, `TestRestoreUploadsNoContentWhoseTombstoneOnlyARunningReplicaHas`, `TestRestoreUploadsNoContentWhoseTombstoneFollowsALostSegment`, `TestLaterTombstonesIncludeThoseAfterALostSegment`, `TestRestoreUploadsNoContentThatWasErasedSinceItsBackup`, `TestRestoreUploadsNoEventThatWasErasedSinceItsBackup`.

**Still open.** A tombstone that the store has lost too, or that follows both a lost object and a recovery, if no replica answers with all records up to it. A replica before feature level 4 gives no head. If the shard still runs, its next listing replaces the upload; otherwise nothing records the erasure. The end of `TestRestoreUploadsNoContentThatWasErasedSinceItsBackup` is expected to fail.
Refusing the upload after a gap, or while a replica answers, was rejected: a backup that exceeds the disk could then not refill a lost store, which is the option's purpose.

**Cost.** A restore that uploads reads the records since the backup twice, and holds their tombstones in memory. It waits up to 6 s for each shard if other nodes drop packets, and reads a longer registry once for each shard.
If the replicas that had a tombstone are lost after such an upload, and the country resumes from the backup, the erased entry is unreadable (`object_lost`) until the `erase` command that `status` names has run.
