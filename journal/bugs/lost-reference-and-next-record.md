# A replica without its index, its last reference and the next record stayed damaged

**Found by** an independent model-run review; [the first attempt](lost-index-blocked-a-reference-repair.md) failed.

**Symptom.** With those three faults on one disk, the replica could neither repair itself nor compact, although its peers were healthy.

**Cause.** The repair of the record starts from the segment's last chain hash. Only the reference, the index or that record gave it.

**Fix.** The repair tries the last chain hash in the name of each listed object of that segment. It takes the one from which a peer's records lead to the replica's next intact chain hash, so an object of an abandoned history cannot pass.

**Test.** `TestLostIndexIsRebuiltDespiteADamagedReferenceAndNextRecord`, with such an object first in the listing.

**Cost.** None without these faults.
