# A start on another node's directory discarded its log

**Found by.** An independent model-run test of operations.

**Symptom.** Two nodes started on each other's data directory. After swapping back and `recover`, all 100 receipts were lost. A volume that returned
from another host lost its log too.

**Cause.** Any mismatch with the restart marker discarded the write-ahead log, and `recover` never read a discarded one.

**Fix.** A node checks `owner.json` before it writes. An old marker is no rollback. A log that has lost writes
[stays in place](../decisions/last-copy.md#a-log-that-has-lost-writes), and `recover` uses it.

**Test.** `test.TestSwappedDirectoriesAreRefusedUnchanged`, `test.TestVolumesThatReturnFromAnotherHostNeedNoRecover`,
`test.TestRecoverUsesTheIntactBatchesOfDamagedLogs`.

**Cost.** One store to the marker for each sync. The earlier version cannot open the directory afterwards.
