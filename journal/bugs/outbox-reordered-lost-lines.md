# An outbox appended lost lines in the order of their repeats

**Found by** an independent model-run test of outboxes.

**Symptom.** A release and a hold were saved, the hold was repeated offline, and a restore lost both. A repeat of the input appended the hold first, so the release lifted it.

**Cause.** Lost entries joined the queue in the order of their arrival, and a kept repeat arrives at the check of receipts, before the input.

**Fix.** A saved record keeps the counter with which it first joined the queue, and that orders the lost entries. Positions would not do, since each history has its own; they stand in only for records of versions 1 and 2. A requeued entry waits for the earlier lost entries of its group, as other entries did. An entry can now join the queue before a signed one, so a batch of requeued entries ends where the session changes.

**Tests.** `TestLostLinesKeepTheirOrderAfterAnOfflineRepeat`, `TestLostEntryThatIsQueuedBeforeASignedOneDoesNotDoubleIt`.

**Cost.** 9 bytes for each saved record, in version 3. The repeat of only the later lost lines of an input stops the queue until the earlier ones are repeated or skipped. All lines with an `id` count as one input.
