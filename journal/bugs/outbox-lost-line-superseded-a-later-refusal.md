# The repeat of a lost line kept a later refused line out

**Found by** an independent model-run test of the outbox's order after restores.

**Symptom.** A scan was saved, and a later hold of its key refused. After a restore and a repeat of the scan, the hold was never tried again.

**Cause.** A saved entry without a mark of its own deleted the marks of all refusals of its key, also if it was only requeued.

**Fix.** A requeued entry deletes only the marks of entries that were lost too. It deleted those of the other earlier refusals when it was first saved.

**Test.** `TestRepeatOfALostLineSupersedesOnlyEarlierRefusedLines`. No cost.
