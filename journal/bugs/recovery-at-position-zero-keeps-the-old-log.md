# A recovery at position 0 keeps the old log

- **Found by:** an independent model-run review of the changes to `recover`.
- **Symptom:** After the loss of all records of a damaged store was accepted, they stay on the disk, and `compact` times out while the new history is short.
- **Cause:** Only the restore of a prefix deletes salvaged records, and an empty prefix is not restored.
- **Fix:** A recovery that succeeds with `--accept-loss-after` at the end of its log deletes that node's salvaged records. That also covers one that continues from the write-ahead log.
- **Test:** `TestCompactFinishesAfterARecoveryAtPositionZero`.
- **Cost:** None.
- **Not covered:** A crash between the recovery and the deletion left the records, which is [fixed since](crash-after-a-recovery-kept-salvaged-records.md). So does [naming their node in `--lost-node`](lost-node-keeps-salvaged-records.md).
