# fsck passed a stub that cited a position beyond the log

**Found by** an independent model-run test of the operator's tools.

**Symptom.** A stopped node with 5 entries had a stub that cited position 100. `fsck` reported it as intact.

**Cause.** The check assumed that the write-ahead log held any tombstone beyond the last sync.

**Fix.** It looks there for a tombstone that covers the stub, and otherwise reports the record as damaged. In a backup, only the records after the head may have such a stub.

**Test.** `TestCheckAcceptsAnUnsyncedStubOnlyWithItsTombstoneInTheLog`, `TestCheckReportsAStubThatCitesAPositionBeyondTheBackup`.

**Cost.** None.

Model-run tests of the fix found two more stubs that passed. `fsck` now decodes each record once more.

| Stub | Fix | Test |
|---|---|---|
| Its key had an earlier tombstone, which the write-ahead log still held. | A tombstone that the store holds does not count. | `TestCheckAcceptsNoStoredTombstoneForAnUnsyncedStub` |
| An interrupted `backup --scrub` had put it before the head, and its tombstone after. `restore` refused the backup. | Stubs are compared with the head, not with the last sync. | `TestCheckReportsAStubWhoseTombstoneFollowsTheHead` |
