# A crash during an index flush hid postings

**Found by** an independent model-run stress test.

**Symptom.** After one SIGKILL, a replica served erased content although `compact` had exited with 0, and histories of saved keys were empty.

**Cause.** The pages of the interrupted flush stayed. Only the first run of each tier deleted such pages, so a later run with their prefix was read together with them.

**Fix.** Opening an index deletes every page that its manifest does not list. A merge can hide the damage, so every index of version 1 is rebuilt. A log whose `state`
lacks `has_checked_erasures` then compares its compacted tombstones with its records, and returns those that were missed to the backlog. Backups do the same.

**Tests.** `TestPagesOfAnInterruptedFlushHideNoPosting`, `TestIndexOfVersion1IsDropped`, `TestErasuresThatAnIncompleteIndexMissedAreRepeated`.

**Cost.** The index has version 2. The first start after the upgrade, and the first use of an older backup, read every record once.
