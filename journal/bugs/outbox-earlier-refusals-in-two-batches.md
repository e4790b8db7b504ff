# The second of two refusals of 9733fbdfae7e stays refused (open)

**Found by** an independent model-run test of the outbox's order after an upgrade.

**Symptom.** 9733fbdfae7e refuses a release and a hold of one key, 33,000 lines apart. After the upgrade and a new grant, a repeat appends only the release.

**Cause.** That release stored the same order for every refusal, so saving the first line deletes the second's mark before its batch is queued.

**Status.** No fix was tried. Keeping equal marks would let an earlier refused line follow a later saved one, so a fix needs their order from another source.

**Test.** `TestRefusalsOfAnEarlierReleaseAreRetriedInSeparateBatches`, an expected failure.
