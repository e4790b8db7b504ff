# A lost index cost every record after a damaged one

**Found by** an independent model-run test of storage.

**Symptom.** Three replicas had deleted indexes and one flipped bit each, in different records. Their start left 10, 20 and 30 of 1,010 events.

**Cause.** A start rebuilds the index to find the uncompacted tombstones. That failed at the damaged record, and salvage shortened the log until it opened.
Repair could not help, because it took verdicts and tombstones from the index.

**Fix.** The shard opens with its damage, and serves its old records only to peers until the tombstones are loaded. Without an index, repair takes verdicts from a replay,
and checks each stub against the record that it cites. All compacted tombstones are then checked again, since the peer may have sent erased content.
Salvage no longer shortens a log to open it, and a backfill no longer discards records that it cannot repair yet.

**Tests.** `TestReplicasWithoutIndexesRepairTheirDifferentDamagedRecords`, `TestShardsWithoutIndexesRepairEachOthersRecords`, `TestRepairWithoutAnIndexKeepsVerdictsAndErasures`.

**Cost.** If no replica has the damaged record, one without an index serves no older record, answers no key query and finishes no compaction.
