# Without a majority, a view of an abandoned history answers

**Found by** an independent model-run test of views across restores. It is the rest of [an earlier bug](readers-kept-a-position-without-its-history.md), and **partly open**.

**Symptom.** A restore lost 30 entries that a running view had reduced. The restored shard saved a hold, and two of its three replicas stopped.
`get --min-position`, with the hold's position, exited with 0 and showed no hold.

**Cause.** Without a majority, `CheckCursor` gave the same `no_quorum` for a replica that has not reached the view's position and for one that has another record there. The query accepted both.

**Fix.** The second case is a `CursorConflictError`, and the query fails with its `no_quorum`. It is no `chain_mismatch`, because the lone replica may be the one with the abandoned history.

**Test.** `TestAnswerFromAnAbandonedHistoryIsRejectedWithoutAMajority`.

**Cost.** If no majority answers and the latest signed head is that of a lost node, a correct view's answer can be refused too.

**Still open.** If the abandoned history is longer than the lone replica's, the view looks like one that is ahead of a lagging replica, and `get` answers from it. The same test has this as an expected failure.
Refusing each view that is ahead would stop queries in ordinary outages. The view would have to send its latest epoch too, which the client would compare with the replica's.
