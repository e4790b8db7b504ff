# A move beside a dead node never ended

**Found by.** Independent model-run tests of replication and of the operator's tools.

**Symptom.** With a dead replica that no longer voted, as after `recover`, a move could be neither finished nor cancelled, so no
dead node could be replaced. After `recover` with an open move, no head was published either.

**Cause.** The leader removed the old voter and activated the new set only when every node of that set voted.

**Fix.** The old voter waits only for the node that the move adds. A set becomes active once it holds all voters, and they are
enough for a receipt. A cancellation waits for no dead node, and `node replace` and the controller use it.

**Tests.** `TestMoveEndsBesideADeadNodeThatDoesNotVote` and `TestCancellationEndsWhileBothNodesOfTheMoveAreDead`.

**Cost.** None.
