# An outbox doubles a line that is unanswered in two histories

**Found by** an independent model-run test of outboxes.

**Symptom.** An upload was killed, an earlier backup was restored, and the next upload was killed too. After the restore of the first history, the repeat doubled the lines.

**Cause.** Resending is the only test of whether the shard has a signature, and it can append. The second signature starts an unused stream, so the first history saves it before the first signature is tried.

**Open.** No fix was built. It needs a check of each former signature that cannot append. A stop at every entry with two signatures would also stop the common case, in which no further restore happens.

**Test.** `TestEntryThatIsUnansweredInTwoHistoriesIsSavedOnce` is the expected failure.
