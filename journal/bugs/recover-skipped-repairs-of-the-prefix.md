# Recover skipped repairs of the prefix

- **Found by:** an independent model-run review of the changes to `recover`.
- **Symptom:** With damaged records at 12 and 100, it offered position 11, although a lagging peer had record 12.
- **Cause:** It repaired only the records after the peer's position, but verified the prefix from position 1. No release has this.
- **Fix:** If a record stays damaged, it repairs the earlier ones too.
- **Test:** `TestRecoverRepairsThePrefixOfADamagedLastCopyFromALaggingPeer`.
- **Cost:** In that case it reads the whole local history.
