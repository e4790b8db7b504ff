# `recover` ignores intact frames after the end of a truncated table

**Found by** an independent model-run test of randomly damaged disks.

**Symptom.** The last copy of 14 records had both state files damaged, and its `.table` truncated to 10 rows. `recover` offered position 10, although the later frames were intact.

**Cause.** Without the state files, the table's length determines the end of the store. No rows are rebuilt for the frames after it.

**Fix.** The frames determine the end: [One decision for each recovery](../decisions/recovery-decision.md).

**Test.** `TestRecoverOffersIntactFramesAfterTheEndOfATruncatedTable`.
