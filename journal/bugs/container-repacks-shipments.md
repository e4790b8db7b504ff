# A reused, expired or erased container took its former contents back

**Found by** an independent model-run test of clients and views.

**Symptom.** An unpacked shipment got the holder and the hold of its container's next trip.

**Cause.** A `DELETE` without children is stored only in the parent's row, which is bounded, expires and can be erased.

**Fix.** Queries read [evicted](correction-hides-eviction.md) and [expired](../decisions/expired-rows.md) facts from the history. A parent's row also records its first event as a parent.
If a link is older, the query reads the parent's history, and an erasure of its key ends the link with an unknown holder.

**Tests.** `TestErasedContainerDoesNotRepackItsFormerContents`, `TestExpiredContainerStillDecidesHolder`, `TestHistoriesPastTheLimitsOfRowsMatchModel`.

**Cost.** 35 bytes in a parent's row. A shipment that is still inside an erased container needs a new packing event.
