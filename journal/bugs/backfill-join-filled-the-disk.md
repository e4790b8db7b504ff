# The join of a backfill filled the disk

**Found by** an independent model-run test of full disks, on real processes, after [the first fix](backfill-filled-the-disk.md).

**Symptom.** A shard got 200 MB of events during its backfill on a disk of 520 MB. The disk reached 0 bytes, and `revoke` of another shard, whose majority needed that node, ended with `outcome_unknown`.

**Cause.** The join copies all records since the checkpoint behind the earlier ones, and did not check the free space.

**Fix.** It checks before each batch, as the fetch does. In the same case, 38 MiB stayed free and all 15 revocations succeeded.

**Test.** `TestJoinLeavesTheLastFreeBytesAndResumes`, which also erases from the partial copy, and restarts.

**Cost.** None. As before, the join needs the space of those records twice, so that move waits for more space or another node.
