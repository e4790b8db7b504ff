# A deferred rewrite kept another shard's erased content

**Found by** an independent model-run test of the operator's tools. The [deferral of rewrites](log-rewrite-stalled-a-full-disk.md) caused it.

**Symptom.** A node had 17 MB of uncommitted entries of a shard without a majority, 6 MiB free, and both ballasts. `compact` of a healthy shard timed out, and the erased payload stayed in the write-ahead log beyond the deadline.

**Cause.** The rewrite waited for twice its size in free space. That suits a lagging replica, whose rewrite shrinks with each sync, but uncommitted entries never shrink. No write stalled, so the node did not release its ballast either.

**Fix.** A rewrite needs its size, that of its committed entries again, the other shards' part of the log, and 4 MiB. On a full disk, a deferred one releases the ballast for erasures, if it then fits.
The first fix omitted the other shards. A second independent model-run test showed that two rewrites then passed the check together, filled the disk, and stopped a revocation.
A third showed that the ballast was released for a rewrite that still did not fit, so that another process took its space (`TestBallastIsReleasedOnlyForARewriteThatThenFits`).

**Tests.** `TestWipeOfTheLogUsesTheBallastForUncommittedEntries` and `TestRewritesThatFitTheDiskOnlySinglyDoNotStallTheLog`. Both finders' scripts pass on real processes.

**Open.** A shard has up to about 17 MB of uncommitted entries, and the ballast has 16 MiB. With less than about 5 MiB free, or several such shards, the wipe still waits for space, and `status` reports `log_erasure_overdue`.
Writing anyway would stall the log of every shard, revocations included. `TestWipeOfTheLogEndsWithoutSpaceForUncommittedEntries` has the expected failure.
