# A leader promoted a learner that no longer existed

**Found by.** The seeded simulation, in one of 5,500 seeds that cancel moves.

**Symptom.** A shard with one replica moved away from a node and straight back. It then had no leader, and asked for `recover`.

**Cause.** The node deleted its replica between the two moves. The leader's registry skipped that step, so it still had the node's
old Raft ID as a caught-up learner, and made it a voter that every quorum needed.

**Fix.** A learner is promoted only after it has applied a membership change for the present target set. A node also deletes a
replica only once its successors' registries list it in no open set.

**Tests.** `TestLeaderDoesNotPromoteALearnerThatWasDeletedBetweenTwoMoves` covers the first rule.

**Cost.** At most one more membership entry for each move.
