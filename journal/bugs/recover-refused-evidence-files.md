# A view's evidence made `recover` refuse its heads

**Found by.** An independent model-run test of storage and recovery.

**Symptom.** `recover --head` exited with 2 on the heads directory of a view that had stopped at a fork.

**Cause.** The view writes its evidence beside its heads, and every file had to be a head.

**Fix.** Evidence files in a directory of heads are skipped.

**Tests.** `TestKnownHeadsSkipAConsumersEvidence`.

**Cost.** None.
