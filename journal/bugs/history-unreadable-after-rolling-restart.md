# History was unreadable after a rolling restart

**Found by** an independent model-run test of replication.

**Symptom.** Each node in turn lagged and started from a checkpoint. Reads of records that all three held then failed with `range_unavailable`.

**Cause.** A backfilling replica serves nothing before its gap, and nothing kept all replicas from backfilling at once.

**Fix.** A replica with records starts from a checkpoint only while a majority holds the whole history. Serving the records before
the gap was rejected: the gap may hold tombstones that cover them, and a key's history needs a majority without gaps anyway.

**Test.** `TestReplicaSkipsOnlyWhileAMajorityHoldsTheWholeHistory`.

**Cost.** That of [the related fix](skips-delete-acknowledged-records.md).
