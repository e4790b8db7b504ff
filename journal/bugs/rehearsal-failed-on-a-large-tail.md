# A rehearsal failed on a tail above 128 MiB

**Found by** a model-run review of [the fix for busy stores](rehearsal-failed-on-a-busy-store.md).

**Symptom.** `restore --from-store` beside a running country failed with "no such file".

**Cause.** The chunks that do not fit in memory are read again for each disk, and the owner may have merged them or uploaded their segment by then.

**Fix.** The restore then reads the same positions from the chunk or segment that has replaced them. It accepts only records that lead to the chain hashes which it has verified.

**Tests.** `TestTailWithoutItsPagesIsReadAfterItsChunksAreReplaced` and `TestRestoreReadsTheSegmentThatHasReplacedATailTooLargeForMemory`. Both drop the pages, in place of storing 128 MiB.

If the owner has meanwhile erased an event there, the replacement's stub cites a tombstone after the tail. The restore then empties that shard on each disk, and starts again with the longer history, up to eight times
(`TestRestoreReadsALargeTailWhoseEventIsErasedMeanwhile`).

**Cost.** A listing after such a failed read, and a further read of the shard after such an erasure.
