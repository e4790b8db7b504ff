# After a restore, a batch of refused lines let an outbox's queue pass lost lines

- **Found by:** an independent model-run test of the outbox.
- **Symptom:** A repeated input paused for 0.3 s after a refused first line. Hold, release, hold was saved as hold, hold, release.
- **Cause:** `append` checked the receipts before it looked for lost lines only if the batch had a saved entry.
- **Fix:** While an earlier queue waits, it checks them for any repeated batch.
- **Test:** `TestOutboxKeepsOrderIfTheFirstBatchAfterARestoreIsRefused`.
- **Cost:** One more check of the receipts in such a run.
