# Without a majority, a view of an abandoned history answers

**Found by** an independent model-run test of views across restores. It is the rest of [an earlier bug](readers-kept-a-position-without-its-history.md).

**Symptom.** A restore lost 30 entries that a running view had reduced. The restored shard saved a hold, and two of its three replicas stopped.
`get --min-position`, with the hold's position, exited with 0 and showed no hold.

**Cause.** Without a majority, `CheckCursor` gave the same `no_quorum` for a replica that has not reached the view's position and for one that has another record there. The query accepted both.

**Fix.** The second case is a `CursorConflictError`, and the query fails with its `no_quorum`. It is no `chain_mismatch`, because the lone replica may be the one with the abandoned history.

**Test.** `TestAnswerFromAnAbandonedHistoryIsRejectedWithoutAMajority`.

**Cost.** If no majority answers and the latest signed head is that of a lost node, a correct view's answer can be refused too.

**A longer abandoned history** looked like that of a view that is ahead of a lagging replica, so the first fix still accepted it. Refusing each view that is ahead would stop queries in ordinary outages.
A view now sends its last epoch's number too. A history that extends the replica's has all of that replica's epochs, so a higher number there is a conflict. The same test covers it, and failed before.
At feature level 1 a recovery leaves no epoch, so there each view that is ahead is refused (`TestViewAheadOfALoneReplicaIsRejectedWhereARecoveryLeavesNoEpoch`).
That costs one search for epochs, only without a majority, and a response header.
