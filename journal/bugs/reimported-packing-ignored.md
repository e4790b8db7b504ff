# A packing imported again after its container's erasure was ignored

**Found by** an independent model-run review of the custody view.

**Symptom.** The child showed no container, no holder and none of the container's holds.

**Cause.** The child's row drops a repeated delivery, so its link kept the first one's position, which precedes the tombstone. The model of the property tests had the same rule.

**Fix.** A history keeps the positions of a link's repetitions. An erasure of the parent ends the link only if it follows them all.

**Tests.** `TestPackingDeliveredAgainAfterErasureOfContainerLinksChild`, and the corrected model.

**Cost.** An answer that depends on a link to an erased container also reads the child's history, if the child has an event since the erasure. Rows are unchanged.
