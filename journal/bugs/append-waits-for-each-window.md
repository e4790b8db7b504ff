# `append` waited a timeout for every 16 KiB on a full disk

**Found by** a model-run repeat of a recovery test.

**Symptom.** With one follower paused and the other out of inodes, `append --timeout 30s` of 500 events still ran after 120 s.

**Cause.** The shard refuses events when its live majority needs a full disk. The Writer retries `overloaded` until the timeout, and `append` did not stop for that code.
Since its send window starts at 16 KiB, each further window waited a whole timeout.

**Fix.** `append` also stops after a line that ends with `overloaded` or `not_ready`. An independent model-run review showed that this abandoned a slow shard that was still saving lines, so `overloaded` counts only after a timeout without a receipt (`TestOverloadStopsAppendOnlyAfterATimeoutWithoutAReceipt`).

**Tests.** `TestAppendStopsAtTheFirstTimeoutOnAFullDisk`. `TestMajorityThatNeedsAFollowerBelowItsReserveRefusesEventsAndSavesRevocations` shows the refusal.

**Cost.** An `append` that reads a pipe ends when a disk stays full for `--timeout`, as it does without a majority. Lines that are already sent may take a second timeout.
