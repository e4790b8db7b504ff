# A rewrite filled the disk and stopped eviction

- **Found by:** an independent model-run test of the operator's procedures.
- **Symptom:** With 380 MiB free, an erasure in a 550 MB segment filled the disk every few seconds. Other shards refused appends, and no segment was evicted.
- **Cause:** A rewrite wrote through the reserve until it failed, at every retry. Eviction waits for compaction.
- **Fix:** Compaction starts a rewrite only if it fits above `reserve_bytes`, beside those of other shards, and otherwise [erases in place](erasure-needed-a-second-copy.md). A repair may use the reserve, but starts only if its copy fits.
- **Tests:** `TestNoRewriteStartsThatWouldNotFit`, `TestSegmentsAreErasedAndEvictedWithoutSpaceForARewrite`.
- **Cost:** One query of the free space for each rewrite.
