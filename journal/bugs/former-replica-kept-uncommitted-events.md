# No erasure reached a former replica's uncommitted events

**Found by** a model-run review of `recover`; it was a known issue.

**Symptom.** A leader was lost with an uncommitted event, and the shard was recovered and moved without it. After the erasure of that key, the node's write-ahead log kept the event, and `compact` failed until the disk was replaced.

**Cause.** A diverged former replica is never deleted, and each wipe of the log copies its unapplied Raft entries forward. Nothing will ever commit or truncate them.

**Fix.** If a tombstone names the key of such an event, the node copies the unapplied entries to the quarantine, as for an accepted gap, and then moves the replica there, as for a present one. That removes its Raft log, and the quarantine's erasure reaches both.
The copy precedes the move, so a crash between them only repeats it.

Rejected: stubbing the event in the Raft log, which would give two entries one index and term; and dropping the entries, which may be the last copy of receipts whose commit this node never heard of.

**Test.** `TestErasureReachesAbandonedKeysAndUncommittedEventsOfAFormerReplica`.

**Cost.** The node then reports `records_quarantined` in place of `former_replica_fork`, and `compact` fails until that directory is deleted. `recover` can no longer use that replica; a majority of its successors has the whole recovered history by then.
An uncommitted copy of an event that was erased by position stays in the quarantine, like an abandoned one.
