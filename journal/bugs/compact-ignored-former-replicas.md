# `compact` ignored former replicas

**Found by.** A model-run review of the documented limits.

**Symptom.** `compact` exited with 0 while a former replica, or one that was cut off, kept erased content.

**Cause.** It asked only the current replicas.

**Fix.** It waits for, and names, [every replica that may hold the content](../reviews/erasure-coverage.md#what-can-hold-content).

**Test.** `test/erasure.TestCompactWaitsForAFormerReplica`, `test/erasure.TestCompactWaitsForAReplicaThatWasAway`.

**Cost.** `compact` fails until a node that is permanently gone has been removed with `node remove`.
