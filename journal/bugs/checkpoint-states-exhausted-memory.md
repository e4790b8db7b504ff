# Checkpoint states exhausted readers' memory

- **Found by:** an independent model-run stress test.
- **Symptom:** Reading a log of 2.5 MB with 1,000 checkpoints took 2 to 3 GB in a reader, a view, a backup and a rejoining node.
- **Cause:** Batches counted only the records' bytes, and storage kept every state until its next sync.
- **Fix:** A batch ends at 16 MiB of states. Above 32 MiB of unwritten states, storage writes further ones at once.
- **Test:** `TestBatchesCountTheBytesOfCheckpointStates`, `TestConsumerBatchesCountTheBytesOfCheckpointStates` and `TestUnsyncedCheckpointStatesTakeBoundedMemory`.
- **Cost:** An append above that limit waits for the disk.

The same log then took 228 MiB in a reader, 167 in a view and 271 in a backup. The node took 810 MiB, and 204 with `GOGC=100`: the rest was its [headroom for garbage](../decisions/garbage-collection.md), which grew towards 1 GiB
with the allocation rate alone. It is now also at most three times the live heap, and the node takes 441 MiB (`TestPercentFollowsTheAllocationRateWithinItsBounds`).
By calculation, a busy node with a live heap of 200 MB then collects about 1.6 times as often; the effect on latency was not measured.
