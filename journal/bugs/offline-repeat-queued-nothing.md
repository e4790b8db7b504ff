# An offline repeat of a lost line queued nothing

**Found by** an independent model-run test of clients.

**Symptom.** A restore lost a saved line, and its input was repeated offline, with the outcome `unknown`. The later upload with an empty input exited with 0, and the log lacked the line. The proxy did the same with a repeated request.

**Cause.** `Enqueue` skips a saved ID and drops its events, also when nobody can check its receipt.

**Fix.** `append` and the proxy pass each entry that they report as `unknown` to `Outbox.KeepRepeats`. The next check of the receipts queues those that are lost, in their former order, and discards the others. While a receipt is deferred, an upload with an empty input fails. `append` checks the receipts before each batch with a repeat, and not only before the first.

**Test.** `TestEmptyInputFailsForLostLinesThatWereRepeatedOffline`, `TestEmptyInputFailsWhileTheReceiptOfARepeatedLineIsDeferred`, `TestLostRequestThatIsRepeatedInAnOutageIsUploadedAfterIt`.

**Cost.** One bucket. The events were first stored in it, which [brought erased ones back](outbox-stored-the-repeat-of-an-erased-event.md).
