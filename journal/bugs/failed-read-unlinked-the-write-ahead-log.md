# A failed read of `apply-point` unlinked the write-ahead log

**Found by** an independent model-run test of disk faults, against 0e997d59.

**Symptom.** Both state files were damaged, and one read of `apply-point` failed with `EIO`. The replica abandoned its Raft log, and `recover` gave up 100 of 100 receipts.

**Cause.** Every error counted as proof that there is no link, also one from the verification of the records.

**Fix.** An error of the operating system or the object store fails the open, unless it reports a missing file. The next start [tries again](interrupted-salvage-unlinked-the-write-ahead-log.md).

**Test.** `TestInterruptedSalvageLosesNoReceiptOfTheWriteAheadLog`. The original script loses 0 of 100 receipts.

**Cost.** If a salvaged store's `apply-point` stays unreadable, or a record that a link needs does, the node does not start, even if its peers are intact. The error says to delete `apply-point`.
