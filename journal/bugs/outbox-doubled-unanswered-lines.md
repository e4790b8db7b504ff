# An outbox doubled unanswered lines after a second restore

**Found by** an independent model-run test of clients.

**Symptom.** `append` was killed during an upload. An earlier backup was restored and the lines were uploaded again. After the restore of a later backup, a repeat put the lines that had been saved without a receipt into the log twice.

**Cause.** The answer of the second history replaced the signed entry, so nothing could ask the first history for it.

**Fix.** For an entry with an unanswered attempt, the outbox keeps the header, types, salts and signature until the entry is pruned. Before it signs that ID anew, it rebuilds the former entry from the repeated events and submits it. The shard answers with the original receipt, saves it, or refuses it. A failed condition drops the signatures, so that its repeat is judged anew.

**Test.** `TestUnansweredEntryGetsItsReceiptAfterAFurtherRestore`.

**Cost.** About 200 bytes for each entry of an interrupted batch. Like the fingerprint, they confirm a guess of the event. They are not stored once a full disk has made the outbox use its reserve.

**Open.** Such a line can then still be doubled. `TestUnansweredEntryIsSavedOnceAfterAFullDiskHasUsedTheReserve` is the expected failure.
