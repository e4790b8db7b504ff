# An outbox waited for a line that a correction had merged

**Found by** an independent model-run test of the fix for [replaced lines](outbox-waits-for-a-replaced-line.md).

**Symptom.** A correction replaced a file's last two lines with one. After a restore, the queue waited for the second until `--skip-lost`.

**Cause.** Only the lines up to the corrected file's length were marked as replaced.

**Fix.** A complete run with a new line replaces all lines of its input that it lacks, also queued ones, which the random runs showed to be needed.

**Tests.** `TestCorrectedInputIsRepeatedAfterARestore` and `TestRandomRunsAndRestoresMatchTheModel` have such corrections, as does `TestQueueDoesNotWaitForALineThatWasMergedWhileItWasQueued`.

**Cost.** A run that corrects a line and also leaves out the input's end counts as replacing that end, so nothing waits for those lines until they are sent again.
