# A lost erasure kept a recovered shard without a majority

**Found by** an independent model-run test of backup and restore.

**Symptom.** After `recover` had given up an erasure that an object had applied, the emptied replicas failed with `catch_up_failed` for good. Repeating the erasure needed their votes.

**Cause.** If the erased event lay after the last checkpoint, a replica had to read it before it could vote. The recovered replica refused to send a stub without a tombstone, and a replay from the genesis would have refused to store it.

**Fix.** A replica sends such a stub to its peers, which check every stub that they store. A catch-up that meets one in an evicted segment only computes the state, and leaves the records to the backfill. That waits for the repeated erasure.

**Test.** `TestStatusNamesTheErasureThatARecoveryHasLost`, with a checkpoint before the event and with none.

**Cost.** None otherwise.
