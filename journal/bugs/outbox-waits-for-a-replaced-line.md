# An outbox waited for a lost line that a correction had replaced

**Found by** an independent model-run test of the outbox's order after restores.

**Symptom.** A saved line without an ID is corrected with `--assume-repeat`, and a restore loses the input. The repeat of the corrected file stops at the correction with exit code 4, and later inputs stay queued until `--skip-lost` is given.

**Cause.** The replaced line is lost too, and no file has it any more. Requeued lines wait for it since they keep their original order.

**Fix.** The ID of a line without an `id` covers all lines before it. A line that has its own such ID therefore shows how the version that first sent it began, and the older lines that this beginning lacks were replaced.
A run that sends a new line is such a version up to its end. `append` passes those lines to `MarkReplaced`, and nothing waits for them unless they are sent again. That needs no record of the correction, so it also works for one that an earlier release has made.

**Wrong guess.** The first rule took every older line that a corrected run lacks as replaced. [The model](../decisions/outbox-order.md) showed that a partial repeat of the corrected file then reordered a key's lines.

**Tests.** `TestCorrectedInputIsRepeatedAfterARestore` was the expected failure. `TestPartialRepeatOfACorrectedInputWaitsForTheLinesThatItOmits` covers the wrong guess.

**Cost.** One more bucket in version 3, and a repeat holds its input's IDs in memory. A version that only deletes saved lines looks like a partial repeat, and still needs `--skip-lost` after a restore: `TestQueueDoesNotWaitForALineThatACorrectionHasDeleted` is the expected failure.
