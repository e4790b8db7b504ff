# `compact` passed a replica of another history

**Found by** a model, while it tested another fix on real processes.

**Symptom.** A replica that `status` reported as `diverged_replica` had more records than its shard. `compact` exited with 0 and listed it, although it could not have the shard's tombstones.

**Cause.** The request named a position without its history.

**Fix.** It also has the root of the confirmed head, and a replica with another root answers `not_ready`.

**Tests.** `TestReplicaConfirmsNoCompactionOfAnotherHistory` succeeded in compacting without the check. `TestCompactSendsEveryReplicaTheRootOfTheConfirmedHead` shows that the command sends the root. `TestCompactFailsForADivergedReplica` requires a failure, before or after the replica's quarantine, on real processes.
The case that first showed the bug was not run again.

**Cost.** One field, which earlier releases ignore.
