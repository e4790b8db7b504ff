# A damaged state file deleted a shard's history

**Found by** an independent model-run test of replication.

**Symptom.** After one flipped bit in `state`, the second start of a shard with one replica founded it again, deleted 1,000 events and issued second receipts.

**Cause.** Salvaged records counted as none, so the shard looked new. Its first sync then deleted them.

**Fix.** A replica with salvaged records is never new. If they verify from their last checkpoint, they become those of a restored replica, which peers and `recover` count.
They are deleted only once the replica has synced all their positions again, as is the second log of an unfinished backfill.

The test showed a related fault. A restored replica derives a Raft index from its position, and took any write-ahead log that began below that index for its own.
It dropped that log's entries, and a founder resumed without `recover`. Only a log that began at the restored point links to it now.

**Tests.** `TestSoleReplicaWithADamagedStateKeepsItsRecordsAcrossRestarts`, `TestSalvagedRecordsStayUntilTheShardHoldsTheirPositionsAgain`.

**Cost.** `state` has two more optional fields. `compact` does not finish on a replica that still keeps such records aside.
