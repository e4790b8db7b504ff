# An offline repeat passed the lost lines of an earlier input

**Found by** an independent model-run test of the outbox's order after restores.

**Symptom.** Three files had a scan, a release and a hold. The hold's file was repeated offline, and a restore lost all three. Repeats in the original order gave scan, hold, release.

**Cause.** Keeping offline repeats introduced it. The first check of receipts queued the kept hold, which waited only for lost lines of its own input.

**Fix.** With `GetOrderGroup`, a repeat stays kept while an earlier entry without a kept repeat is lost. It counts as queued, so later entries wait for it and pruning leaves it.

**Tests.** `TestOfflineRepeatWaitsForTheLostLinesOfAnEarlierInput`, `TestPruneKeepsARepeatThatWaitsForALostEntry`.

**Cost.** In that state the whole queue waits until the earlier inputs are repeated or `--skip-lost` is given.
