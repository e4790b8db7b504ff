# Entries preceded a shard's missing revocations

**Found by** a model-run code review of 9733fbdfae7e, and shown on real processes by an independent model-run test.

**Symptom.** 4,000 keys were revoked while a port had no majority. When it returned, it saved their appends between its batches of revocations.

**Cause.** A replica put only the first 1,024 missing revocations before a batch. It also proposed them again before every batch until they committed.

**Fix.** A replica proposes at most 1,024 in all between two rounds of its exchange, which are 100 ms apart. If one that ends a live grant does not fit, it refuses the batch with `not_ready`.
A resend of a saved entry is answered before that.

**Test.** `TestNoEntryPrecedesARevocationThatEndsALiveGrant`.

**Cost.** A shard takes no entry until it has nearly caught up with a bulk revocation.
