# An interrupted salvage unlinked the write-ahead log

**Found by** an independent model-run test of disk faults, against 0e997d59.

**Symptom.** Both state files were damaged, and the first start was killed after its salvage. The second start linked nothing, and `recover` gave up 100 of 100 receipts.

**Cause.** Only the process that had called `SalvageShard` tried the link, although the salvage is durable.

**Fix.** Every start of a stale replica whose store has only salvaged records tries it. The conditions of a link do not depend on when it is tried: a replica that has rejoined meanwhile has logged a new Raft ID, which ends the earlier log.
Without a link, such a start leaves the records set aside, as before.

**Test.** `TestInterruptedSalvageLosesNoReceiptOfTheWriteAheadLog`. The original script loses 0 of 100 receipts, also with two emptied peers.

**Cost.** Such a start reads `apply-point` and decodes the shard's write-ahead log twice more.
