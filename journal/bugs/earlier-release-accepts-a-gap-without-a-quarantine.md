**Fix.** The command sends `--accept-loss-after` to no node that lacks feature level 4 (`checkRelease`). An upgraded node with an equally recent log can resume the shard; otherwise the refusal names the upgrade.
Refusing only a gap was rejected: an earlier node reports just its first refusal, which can hide the gap.

**Test.** `TestNodeOfAnEarlierReleaseAcceptsAGapOnlyAfterItsUpgrade` and `TestEarlierReleaseGetsNoRequestThatNeedsALaterCheck`.

**Cost.** Such a node must be upgraded for any `--accept-loss-after`, also without a gap. An earlier release's command has no such check.
