# A backfill filled the disk to its last byte

**Found by** the model that fixed [the move to a full spare](voting-spare-with-a-full-disk.md), on real processes.

**Symptom.** A spare with 128 MB copied a history of 240 MB until 0 bytes were free. Its other replicas could then store nothing, not even a revocation.

**Cause.** The followers' budget covered new entries and the catch-up, but not the records before a checkpoint.

**Fix.** A backfill checks the disk after each page, and stops at 48 MiB, or at a lower `reserve_bytes`. It reports `backfill_failed`, and resumes when there is space.

A model's review found that the unwritten buffer, of up to 64 MiB, could still take those bytes. The check now counts it as used.

**Tests.** `TestBackfillLeavesTheLastFreeBytesAndResumes`, `TestBackfillCountsItsUnwrittenRecordsAsUsedSpace`.

**Cost.** A history that fits only into those last bytes is not copied.
