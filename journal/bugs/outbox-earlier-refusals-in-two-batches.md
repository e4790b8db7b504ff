# The second of two refusals of 9733fbdfae7e stayed refused

**Found by** an independent model-run test of the outbox's order after an upgrade.

**Symptom.** 9733fbdfae7e refuses a release and a hold of one key, 33,000 lines apart. After the upgrade and a new grant, a repeat appends only the release.

**Cause.** That release stored the same order for every refusal, so saving the first line deletes the second's mark before its batch is queued.

**Fix.** Such entries get their orders as one run repeats them, in any number of batches. Within one batch the input's order already decided.

**Test.** `TestRefusalsOfAnEarlierReleaseAreRetriedInSeparateBatches` was the expected failure.

**Not fixable: separate runs.** If one run repeats only one of the lines and a later run the other, that stays refused, with the advice to send it as a new event.
The file has no order for them. Lines that were refused together have the same mark and time, so "release, hold" and "hold, release" under the same `id`s leave equal files. Appending the second could put a release after its hold.
`TestTiedRefusalsAreRetriedInSeparateRuns` is the expected failure.
