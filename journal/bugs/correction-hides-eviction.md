# An error declaration gave shipments another trip's holder

**Found by** an independent model-run test of clients and views.

**Symptom.** After 40 trips of a tote and the withdrawal of its last emptying, the shipments of eight trips had the ninth's holder.

**Cause.** A row inferred an eviction from a list of exactly 32 facts, and a withdrawal shortened the list.

**Fix.** A row records the order of its latest evicted fact of each kind, and their latest stated time, which tells whether a later fact may repeat one.
A query that may depend on them reads the key's history without the limit, so the holder is right, not unknown.

**Tests.** `TestEveryTripOfReusedContainerKeepsItsHolderAfterErrorDeclaration`, `TestEvictedHandOverStillDecidesHolder`, `TestHistoryOfUnchangedContainerIsReadOnce`, `TestHistoriesPastTheLimitsOfRowsMatchModel`.

**Cost.** Such a query needs a majority. Each `holdings` visits the containers with evicted facts and their children. A cache of up to 64 MiB a shard.
