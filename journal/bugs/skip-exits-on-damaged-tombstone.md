# A damaged tombstone stopped a node that started from a checkpoint

**Found by** an independent model-run test of replication.

**Symptom.** A paused follower with a flipped bit in a public key exited with "storage failed" when it resumed.

**Cause.** `StartAt` reopens the kept records, which failed at a damaged uncompacted tombstone, and treated that as a failed write.

**Fix.** A log [opens with such damage](lost-index-truncates-records.md), and `StartAt` keeps the records up to the last intact one. The backfill repairs them.

**Test.** `TestDamagedTombstoneStopsNeitherASkipNorItsErasure`.

**Cost.** None.
