# One reset made an outbox open 90 connections

- **Found by:** an independent model-run review of 4c0f883, which caused it.
- **Symptom:** An upload of 300 conditional lines to a port over 128 kbit/s timed out after one connection reset.
- **Cause:** Each of 32 concurrent resolutions found no open connection, and dialed each of three replicas.
- **Fix:** The resolutions are one call to the replicas. A replica gets the other requests only after it has answered one.
- **Test:** `TestOutboxResolvesConditionsOverOneNewConnection`.
- **Cost:** One more round trip for every 32 conditions.
