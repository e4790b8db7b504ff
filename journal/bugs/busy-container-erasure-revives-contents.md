# The erasure of a busy container puts its former contents back

**Found by** an independent model-run test of the latest changes to erasure and to the writers' checks, on real processes.

**Symptom.** `erase --key` of an emptied container that a sensor kept writing exited with 0. Its former contents were in it again, and got its later holds.

**Cause.** [The single erasure of a busy key's events](busy-packed-key-cannot-be-erased.md) also took a parent's. That removes its emptyings, and only the tombstone of a whole key ends its children's links.

**Fix.** A key with a parent's event that has content keeps its refusal, as in 9733fbd. [Erased events count too](busy-container-erasure-keeps-links.md).

**Tests.** `TestNoLaterHoldOfAnErasedBusyKeyReachesItsFormerContents` erases busy keys of random histories, and then opens a hold on them.

**Cost.** A container that is written continuously cannot be erased without `--remove-hold all`. `TestErasureOfAContainerWithAnEventAfterEveryCheckEnds` is the expected failure.
