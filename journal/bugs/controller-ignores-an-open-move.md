# A restarted controller ignored its open move

**Found by.** An independent model-run test of the operator's tools.

**Symptom.** The controller was restarted during a move whose old node had returned. The move stayed open, and a replica of that
shard which died later was never replaced.

**Cause.** It remembered its own move only in memory, and skipped shards with an open move. Each step also waited for the first
open move that it did handle, so a stalled one blocked every other shard.

**Fix.** Each step tries once to finish every open move, without waiting, and then starts the next replacement.

**Tests.** `TestControllerFinishesAnOpenMoveAndReplacesADeadReplicaBesideAStalledMove`.

**Cost.** Moves that take over 15 s overlap. A running controller also finishes an operator's interrupted move.
