# Concurrent copies revoked each other's grants

**Found by** a model-run review of [pending copies](../decisions/pending-copies.md).

**Symptom.** Of two `shard copy-grants` by one key to one shard, one could fail with `invalid_target`. By reading, one could also revoke a copy that the other had just activated and reported.

**Cause.** Each ended by revoking every pending copy of its key, to clean up after an interrupted command. A `revoke` entry has no condition.

**Fix.** A copy takes over an equal pending one. At its end it activates another call's pending copy if the original is still selected, revokes it if the original has ended or changed,
and leaves it if the source has never had that holder. Repeating the interrupted call on a failure would not have prevented the second symptom.

**Tests.** `TestCopyKeepsThePendingCopyOfAConcurrentOne`, `TestCopyKeepsAPendingCopyFromAnotherSource`.

**Cost.** One more lookup for each copied grant. Only a repeat with the same source cleans up after an interrupted copy.

**Two sources that disagree.** The command from the source in which a holder's grant had ended still revoked the other's pending copy, because a pending copy does not record its source.
It now revokes another call's pending copy only if no other shard has a live original, since only then can no command activate it. `TestCopyKeepsAPendingCopyFromASourceThatDisagrees` was the expected failure.
The cost: to clean up such a copy, the command needs a majority of every shard, and otherwise fails after its own work and names the grant. A leftover whose holder is live elsewhere stays until that grant ends too.

**Equal grants.** Two commands that each issued a pending copy before seeing the other's gave the key two grants. A command now reads the destination before it activates a copy, and revokes its own for an earlier equal one,
which it takes over. `TestSimultaneousCopiesGiveAKeyOneGrant` shows it. It costs one more read of the destination's state.
