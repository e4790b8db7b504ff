# Erasure delayed the reads of other keys

**Found by.** An independent model-run test of erasure.

**Symptom.** Erasing two of a key's 3 million events blocked all reads for 34 s. After a restart of all nodes with erasure pending, new events were
invisible for up to 10 s.

**Cause.** A view reduced the key again while it applied the tombstone. A restarted replica compacted before it served.

**Fix.** The view [hides that row and rebuilds it in the background](../decisions/erasure-latency.md). Only a replica past the erasure deadline compacts first.

**Test.** `view.TestRebuildDelaysOnlyTheReadsThatDependOnItsKey`,
`internal/server/compaction.TestReplicaThatRestartsWithinTheDeadlineServesWhileItCompacts`.

**Cost.** A rebuild buffers up to 1 MiB of its key's new events. `ReadAt` and index queries still wait for it; `ReadRows` does not.
