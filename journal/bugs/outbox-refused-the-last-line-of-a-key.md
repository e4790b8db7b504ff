# An outbox kept the last line of a key refused

**Found by** an independent model-run test of outboxes.

**Symptom.** A refused hold was never retried if its input began with a refused conditional line and a saved line of its key, or if 9733fbdfae7e had refused it with an earlier line.

**Cause.** `Enqueue` had begun to count the earlier entries of its own call. A conditional entry whose mark a saved entry had deleted counted as the latest, and all marks of 9733fbdfae7e are equal.

**Fix.** Such a conditional entry gets the first order, which is the one that 9733fbdfae7e stored. Among entries with that order, the order of the call decides.

**Test.** `TestRefusedEntryIsRetriedBehindAnEarlierRefusedOne`.

**Cost.** The retry of a conditional entry reads the queue once, as other retries do.
