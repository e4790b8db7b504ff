# An outbox appends a line again that a second restore has brought back

**Found by** an independent model-run test of clients.

**Symptom.** A restore lost a saved line, and an upload noticed that. A later backup, which had the line, was then restored. The repeated input appended it a second time.

**Cause.** A lost record stayed lost, and `Enqueue` discarded its receipt.

**Fix.** `Enqueue` keeps each lost receipt until the entry is pruned. Before an upload sends such an entry, it checks those receipts against a confirmed head, and reinstates one that the chain has.

**Test.** `TestLostEntryGetsItsReceiptBackAfterAFurtherRestore`.

**Cost.** One bucket, and one proof for each requeued entry whose former position the chain has reached.
