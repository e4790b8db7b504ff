# fsck skipped some local files

**Found by** a model that read the code.

**Symptom.** In a storage test, the check passed damaged records before a backfill's gap, and damaged `.object` and `.pinned` files.

**Cause.** It read only the segments of the current log.

**Fix.** It checks all of them. The scrub writes damaged pinned records again.

**Tests.** `TestCheckCoversTheRecordsBeforeAGap`, `TestDamagedFilesOfEvictedSegmentsAreReportedAndRewritten`.

**Cost.** None.
