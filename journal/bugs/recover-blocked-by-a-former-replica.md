# `recover` failed with `not_leader` while a former replica had the most recent log

**Found by.** An independent model-run review of `recover`.

**Symptom.** No flag made `recover` succeed.

**Cause.** A replica that had missed a move deferred to the outgoing node, which the command never asked. If that node ran without a
replica, the recovery waited for its answer.

**Fix.** The command also asks former replicas. A former node that reports no replica is not awaited.

**Tests.** `TestRecoverContinuesFromAFormerReplica`, `TestRecoverDoesNotWaitForAFormerVoterWithoutAReplica`.

**Cost.** None.
