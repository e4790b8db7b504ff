# After a restore, an outbox appended lost lines after its queued ones

- **Found by:** an independent model-run test of the clients.
- **Symptom:** A restore lost lines 2 and 3 while 4 and 5 were queued. The same input then gave the order 1, 4, 5, 2, 3, so an old release lifted a new hold.
- **Cause:** `Enqueue` put a lost entry at the end of the queue, and `append` uploaded the whole queue after the input's first batch.
- **Fix:** Lost entries have their own section at the front of the queue. While a repeated input has further lost lines, `append` uploads only that section.
  A model-run review showed that the first version still reordered after a refused line or an interrupted repeat.
- **Tests:** `TestLostOutboxEntriesPrecedeSignedQueuedOnes`, `TestOutboxAppendsLostLinesBeforeQueuedOnes`, `TestOutboxAppendsLostLinesOfSeveralBatchesBeforeQueuedOnes`.
- **Cost:** A run with an earlier queue scans its input's records. An earlier release must not open an outbox while it has such queued entries.
- **Still open:** An outbox keeps no events of a saved entry, so that erasure need not reach it. An upload before the input is repeated therefore passes the lost lines.
  Waiting for them would block the queue for ever if that input is gone. `TestOutboxKeepsOrderIfAnEmptyInputFollowsARestore` is expected to fail.
  A corrected line also starts such an upload, to learn whether the queue has its refused original (`TestOutboxKeepsOrderIfARefusedLineIsCorrectedAfterARestore`, an expected failure).
  After a deleted refused line, a repeat can stop with exit code 2: from reading, `findMatch` gives a lost line a new ID. `TestOutboxAcceptsAnInputWithADeletedRefusedLineAfterARestore` is expected to fail. No fix was attempted for either.
