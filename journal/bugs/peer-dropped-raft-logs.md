# A peer could make replicas drop their Raft logs

**Found by.** An independent model-run review of the documented limits.

**Symptom.** From reading: one report of another leader was enough for a replica to abandon a log that might hold the last copy of a receipt.

**Cause.** A replica without a log accepted any snapshot at or after its applied position, and dropped the entries that it had set aside.

**Fix.** That of [recover-left-one-copy.md](recover-left-one-copy.md). A leader that forges a snapshot's membership can still release entries
which the replica never knew to be committed.

**Tests.** `TestJoinerKeepsItsEntriesWhileTheLeadersSnapshotLacksThem`.

**Cost.** None beyond that fix.
