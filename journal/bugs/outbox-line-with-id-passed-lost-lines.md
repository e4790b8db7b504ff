# A repeated line with an ID passed earlier lost lines

**Found by** an independent model-run test of the outbox's order after restores.

**Symptom.** A restore lost a release and a hold with IDs, and an upload detected that. A repeat of the hold alone, and then of both, gave hold, release.

**Cause.** A line whose record was lost or refused counted as new, and a new line with an ID has no order group.

**Fix.** Such a line belongs to the group of the lines with an ID.

**Test.** `TestLineWithAnIDWaitsForLinesThatAreKnownToBeLost`.

**Cost.** It stops the queue until the earlier lost lines are repeated or skipped.
