# Starts from a checkpoint deleted acknowledged records

**Found by** an independent model-run test of replication.

**Symptom.** After five outages of one node at a time, 1,000 acknowledged entries were on no disk.

**Cause.** A replica that started from a checkpoint during its backfill deleted everything since its previous start. Any such start also
drops the entries that are acknowledged but not applied, although only one peer was known to hold them.

**Fix.** A backfilling replica replays, and `StartAt` refuses to delete records. A replica with records starts from a checkpoint only
after other replicas that form a majority have proved that they hold the whole history, and the next record continues its own chain. If that record is evicted, it skips at once:
a model-run review showed that an outage of the object store otherwise stopped appends.
A replay that a peer's compaction interrupts keeps its progress.

**Tests.** `TestSecondStartDuringABackfillIsRefused`, `TestReplicaSkipsOnlyWhileAMajorityHoldsTheWholeHistory`, `TestCatchUpDoesNotSkipToAnotherHistory`, `TestCatchUpSkipsEvictedRecordsWithOnePeer`.

**Cost.** While another replica of three is down or backfilling, a lagging one replays its whole lag before it acknowledges entries.
