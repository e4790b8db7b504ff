# `compact` passed a replica of another history

**Found by** a model, while it tested another fix on real processes.

**Symptom.** A replica that `status` reported as `diverged_replica` had more records than its shard. `compact` exited with 0 and listed it, although it could not have the shard's tombstones.

**Cause.** The request named a position without its history.

**Fix.** It also has the root of the confirmed head, and a replica with another root answers `not_ready`.

**Test.** `TestCompactFailsForADivergedReplica` failed before.

**Cost.** One field, which earlier releases ignore.
