# Recover refused a salvaged store with a write-ahead log

- **Found by:** an independent model-run review of the changes to `recover`.
- **Symptom:** Each run answered that the replica had changed during the recovery.
- **Cause:** It tried to restore the salvaged records, which only a replica without a Raft log can do.
- **Fix:** If the Raft log reaches the end of the salvaged records, the recovery continues from that log.
- **Test:** `TestRecoverRefillsASalvagedStoreFromItsWriteAheadLog`.
- **Cost:** One more query of the peers.
