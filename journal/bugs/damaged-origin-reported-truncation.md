# A damaged origin in a kept head was reported as a truncation

- **Found by:** an independent model-run review of the audit's fixes.
- **Symptom:** One flipped bit in the shard ID made `audit` exit with 5 and advise a restore.
- **Cause:** Any other ID counted as that of a lost shard.
- **Fix:** A head file is refused if none of its signatures names its origin.
- **Test:** `TestHeadWithADamagedOriginIsInvalid`.
- **Cost:** None.
