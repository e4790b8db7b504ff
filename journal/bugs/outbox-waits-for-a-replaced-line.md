# An outbox waits for a lost line that a correction has replaced (open)

**Found by** an independent model-run test of the outbox's order after restores.

**Symptom.** A saved line without an ID is corrected with `--assume-repeat`, and a restore loses the input. The repeat of the corrected file stops at the correction with exit code 4, and later inputs stay queued until `--skip-lost` is given.

**Cause.** The replaced line is lost too, and no file has it any more. Requeued lines wait for it since they keep their original order.

**Status.** No fix was tried. One has to tell a replaced line from one that a partial repeat has left out; taking the second for the first reorders lines.

**Test.** `TestCorrectedInputIsRepeatedAfterARestore`, an expected failure.
