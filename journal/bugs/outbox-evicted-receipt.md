# An outbox uploaded nothing while the object store was down

**Found by** a model-run test of the object store.

**Symptom.** An outbox whose last receipt lay in an evicted segment kept all events queued, although the shard took appends.

**Cause.** Each upload first proves the last receipt into the current chain, so that the next one vouches for all earlier ones. That proof needs the store.

**Fix.** If no replica supplies the proof, the outbox stores that receipt for a later check, and uploads. Until the check, it reports the entries up to there as `unknown`.
It still withdraws those that a restore has lost, since later receipts do not vouch for them.

**Tests.** `TestOutboxWithAnEvictedReceiptAppendsWhileTheStoreIsDown` and `TestLaterReceiptsDoNotVouchForOneThatCouldNotBeChecked`.

**Cost.** During the outage, a run waits half its timeout for the proof, and again each minute. An entry that a restore lost meanwhile is appended again after later ones.

**A race in the test.** On a starved core, the node sometimes still proved the receipt after the store was gone, so the right answer was `saved` and the test failed. Which background read
had left the records in memory was not traced. The test now restarts the node without the store, and asserts the same.
