# A streamed repeat passed a lost line

**Found by** an independent model-run test of the fix for [replaced lines](outbox-waits-for-a-replaced-line.md), which caused it. No release has it.

**Symptom.** A correction had inserted a hold before a saved release. After a restore, a pipe repeated that input and paused after the hold. The log then had the two in the opposite order.

**Cause.** `append` marked replaced lines after each batch, and took the release, which it had not read yet, for one.

**Fix.** It marks them once it has read the whole input.

**Test.** `TestStreamedRepeatOfACorrectedInputKeepsTheOrder`.

**Cost.** A line that waits for a later batch is reported as `unknown`, so that run exits with 4 and needs a repeat. A run that stops early marks nothing.
