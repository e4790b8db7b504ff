# The padding of the write-ahead log filled the disk

**Found by** an independent model-run test of exhausted resources, on real processes.

**Symptom.** On disks of 420 MiB, 600 small events a second left over 110 MiB in `wal/` beside 13 MiB of records. The nodes reported `disk_full` for good.

**Cause.** An idle shard is asked to release its old records once they pin enough of the log. That amount counted only the later records' bytes, while each sync takes a whole block.

**Fix.** It counts the padding too.

**Test.** `TestIdleGroupIsAskedToReleaseWhenItPinsMostlyPadding`.

**Cost.** Under a light load, idle shards restate their records more often. The log still keeps 64 MiB without any request, also below `reserve_bytes`.
