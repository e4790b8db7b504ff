# An outbox retried a refused line behind a later line of the same batch

**Found by** an independent model-run test of clients.

**Symptom.** An input had a new hold and then a release that had been refused earlier. The release followed the hold and lifted it. With a pause between the lines it stayed refused.

**Cause.** `Enqueue` compared a retry only with the queue from before its call.

**Fix.** It judges each entry after the earlier ones have joined the queue. Entries that a restore had lost do not count, since they superseded what they had to when they were first saved.

**Test.** `TestRefusedLineDoesNotFollowALaterLineOfItsBatch`. `TestRefusedLineIsRetriedBehindAnEarlierLostLine` guards the exception.

**Cost.** None.
