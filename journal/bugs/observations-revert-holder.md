# Repeated scans reverted a shipment's holder

**Found by** an independent model-run test of clients and views.

**Symptom.** After 32 `OBSERVE` events of a pallet, its carton was with the shipper again.

**Cause.** They evicted the link to the container that had given the carton its holder, and the resolver did not allow for evicted links.
It also ignored the holders and holds of parents above the eighth level.

**Fix.** An evicted link makes the query [read the history](correction-hides-eviction.md). The number of parents, not of levels, bounds the search.

**Tests.** `TestRepeatedObservationsKeepHolderFromEarlierContainer`, `TestDeeplyNestedShipmentFollowsOutermostContainer`, `TestHistoriesPastTheLimitsOfRowsMatchModel`.

**Cost.** That query needs a majority.
