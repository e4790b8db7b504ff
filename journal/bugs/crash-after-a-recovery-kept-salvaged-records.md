# A crash just after a recovery kept the salvaged records

**Found by** a model-run review of `recover`, as [a suspicion](recovery-at-position-zero-keeps-the-old-log.md). A build that kills itself at that point then reproduced it on real processes.

**Symptom.** After `recover --accept-loss-after nl/rtm=0` and that crash, the shard ran and `status` passed. The node kept the given-up records, which no erasure reaches, and `compact` timed out. A second `recover` did nothing.

**Cause.** The node deleted them after it had resumed the shard, and only the running command knew of the accepted loss.

**Fix.** It deletes them just before, as a recovery from any other base already gives up its records before it resumes. A crash in between leaves a shard without a leader, and the same command finishes it.

**Test.** `TestCompactFinishesAfterARecoveryAtPositionZero` now also checks the order of the two steps in the node's log.

**Cost.** If the last round of a recovery fails after the loss was accepted, those records are already deleted.
