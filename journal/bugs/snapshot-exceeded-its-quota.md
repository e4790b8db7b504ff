# A busy shard's snapshot exceeded its quota

- **Found by:** a model-run benchmark.
- **Symptom:** Replicas with 8 GiB refused the snapshot of 1.44 million rows, so all views replayed. Only the attester's log said so.
- **Cause:** One attester could use an eighth of the free space.
- **Fix:** It may use a third, and `status` reports `no_usable_snapshot`. [What a snapshot costs](../measurements/snapshot-cost.md) has the design.
- **Test:** `TestOneAttesterFillsOnlyItsPartOfTheSpace` and `TestViewWithoutARecentSnapshotIsReported`.
- **Cost:** Snapshots may take two thirds of the space that the log leaves.
