# A recovery at position 0 keeps the old log

- **Found by:** an independent model-run review of the changes to `recover`.
- **Symptom:** After the loss of all records of a damaged store was accepted, they stay on the disk, and `compact` times out while the new history is short.
- **Cause:** Only the restore of a prefix deletes salvaged records, and an empty prefix is not restored.
- **Fix:** None was attempted.
- **Test:** `TestCompactFinishesAfterARecoveryAtPositionZero`, expected to fail.
