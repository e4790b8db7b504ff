# A record that every replica had damaged was never repaired

**Found by** an independent model-run test of the runbooks.

**Symptom.** One disk was lost, and the two others had the same record damaged. `recover` exited with 0, but reads failed and the empty replica never joined, although a chunk had the record intact.

**Cause.** `recover` reads no record that a peer has applied, and leaves those to the running replica's repair. That asked only peers, so it also failed without any recovery.

**Fix.** If no peer repairs a record, the replica tries the registry's genesis, the segments' objects and the tails. Each passes the same check against the stored chain hashes, and the same erasure, as a peer's copy.
Making `recover` read all records was rejected: it would delay every recovery by a scan of the disk, and leave a shard that has a leader unrepaired.

**Tests.** `TestRepairSourcesReplaceRecordsThatNoPeerHas` and `TestRecordThatEveryReplicaHasDamagedIsRepairedFromTheTail`.

**Cost.** Each attempt that no peer satisfies, one a second, also lists the object store, and waits for its timeout if it does not answer.
A record that no replica and no store has intact stays `corrupt_data`, and `recover` does not find it if two nodes have applied it.
