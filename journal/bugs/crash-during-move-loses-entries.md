# A crash during a move lost entries

**Found by.** An independent model-run test of replication.

**Symptom.** A shard with one replica moved to a node that skipped to a checkpoint. The old node was killed just after its
removal, and about 7,000 of 27,000 acknowledged events were then in no segment.

**Cause.** A removed replica took a new Raft ID at once, and dropped the committed entries that it had not applied and synced.

**Fix.** A running replica gives up its log only after every committed entry is stored, and asks for that sync.

**Tests.** `TestRemovedReplicaStoresItsRecordsBeforeItGivesUpItsLog`.

**Cost.** A rejoin can wait for one sync and one further query of the leader.
