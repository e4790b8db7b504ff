# `status` counted a diverged copy

- **Found by:** an independent model-run test of the operator's tools.
- **Symptom:** After one node was restored from an abandoned history and another lost its disk, `status` reported two copies of receipts that had one. The guard of `node remove` used the same count.
- **Cause:** The count compared only positions, also for a replica that had not joined.
- **Fix:** A replica that does not vote under a leader counts once its chain hash equals a peer's at a common position. One that differs is reported as `diverged_replica`.
- **Test:** `TestStatusCountsARestoredReplicaOnlyOnTheSameHistory`, `TestFormerReplicaIsKeptWhileItsHistoryLacksAMajority`.
- **Cost:** One call of the new `AdminService.CompareChainHash` for each such replica. If no peer answers it, as with earlier releases, `status` can report fewer copies than exist.
