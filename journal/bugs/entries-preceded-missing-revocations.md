# Entries preceded a shard's missing revocations

**Found by** a model-run code review of 9733fbdfae7e, and shown on real processes by an independent model-run test.

**Symptom.** 4,000 keys were revoked while a port had no majority. When it returned, it saved their appends between its batches of revocations.

**Cause.** A replica put only the first 1,024 missing revocations before a batch. It also proposed them again before every batch until they committed.

**Fix.** A replica proposes at most 1,024 in all between two rounds of its exchange, which are 100 ms apart. If one that ends a live grant does not fit, it refuses the batch with `not_ready`.
A resend of a saved entry is answered before that.

With only that fix, the case passed once and failed once on a saturated machine. By reading, a restarted node takes entries while it is still copying a peer's pool, 1,024 at a time.
It now answers `not_ready` while any page of a peer shows that it lacks revocations. A first version did so only from the first page, and [could stop shards needlessly](slow-node-stopped-all-shards.md).

**Tests.** `TestNoEntryPrecedesARevocationThatEndsALiveGrant`, `TestNoEntryIsTakenWhileThePoolHasABacklog`, `TestLaterPageBeginsABacklogThatAnyPeerCanEnd`.

An entry could still [precede the first page](returning-node-missed-a-revocation.md) after a start, a pause or a partition.

**Cost.** A shard takes no entry until it has nearly caught up with a bulk revocation, and a starting node none until it has verified its peers' revocations.
