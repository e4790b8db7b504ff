# Concurrent copies revoked each other's grants

**Found by** a model-run review of [pending copies](../decisions/pending-copies.md).

**Symptom.** Of two `shard copy-grants` by one key to one shard, one could fail with `invalid_target`. By reading, one could also revoke a copy that the other had just activated and reported.

**Cause.** Each ended by revoking every pending copy of its key, to clean up after an interrupted command. A `revoke` entry has no condition.

**Fix.** A copy takes over an equal pending one. At its end it activates another call's pending copy if the original is still selected, revokes it if the original has ended or changed,
and leaves it if the source has never had that holder. Repeating the interrupted call on a failure would not have prevented the second symptom.

**Tests.** `TestCopyKeepsThePendingCopyOfAConcurrentOne`, `TestCopyKeepsAPendingCopyFromAnotherSource`.

**Cost.** One more lookup for each copied grant. Two simultaneous commands can give a key two equal grants, as before. Only a repeat with the same source cleans up after an interrupted copy.
If two sources disagree on a holder, the one in which its grant has ended still revokes the other's pending copy.

**Still open.** `TestCopyKeepsAPendingCopyFromASourceThatDisagrees` shows the last case. A pending copy does not record its source, so the command takes it for its own interrupted one.
