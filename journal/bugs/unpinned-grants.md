# Proofs of recent events needed the object store

**Found by** an independent model-run test of the object store.

**Symptom.** With 8,000 grants before a writer's in an evicted segment, `prove` and `history` of its new events failed while the store was down.

**Cause.** Only the first 1 MiB of a segment's authority records stayed local.

**Fix.** All stay, in one file for each tile, so that a read loads at most 256 of them.

**Test.** `TestEveryGrantOfAnEvictedSegmentIsProvedWithoutTheStore`.

**Cost.** Local space for all such records, and up to 256 files for each segment.
