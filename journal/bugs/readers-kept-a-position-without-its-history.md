# Readers kept a position without its history

**Found by** an independent model-run test of readers across restores, on 9733fbdfae7e.

**Symptoms and causes.** Each reader kept a head's size and dropped its hash.

| Symptom | Fix | Test |
|---|---|---|
| `read --min-position` confirmed the recovered head, and printed a lost node's abandoned events. | `ConsumerOptions.KnownHead`. A known head was also compared only with the first page, which can lie in a common prefix; now each connection is checked until the chain has passed it. | `TestConsumerReturnsNoRecordThatContradictsItsKnownHead` |
| `get` missed a hold, because a view of the abandoned history had a higher position. | Each answer carries the view's cursor, and a command checks it once for each view and shard. | `TestAnswerFromAnAbandonedHistoryIsRejected` |
| By reading, `GetVerifier` could return the grants of an abandoned history. | It checks its state against its head. | `TestGetVerifierReturnsNoCheckpointOfAnAbandonedHistory` |
| A view whose grant was lost and repeated went on with the other history. | Its source passes the last head of a stream to the next one. | `TestLaterStreamDoesNotContinueOnAnotherHistory` |
| A starting view waited for a lost head for ever. | A confirmed head below an earlier one stops it with `truncated`. Lowering the head would have kept caches that are indexed by position. | `TestConfirmedHeadBelowAnEarlierOneIsATruncation`, `TestStartingViewStopsAtATruncation` |
| A subscriber that started at a final checkpoint got neither an entry nor an error. | Until its first page, it checks its start as a cursor. | `TestConsumerAtACheckpointWithoutLaterRecordsNoticesARestore` |
| After a power failure, the proxy's `from` continued a lost history. | The cursor is synced before the delivery. | `TestDeliveryIsRecordedBeforeAPowerFailure` |

**Cost.** A query of a view makes two more round trips to the replicas. Without a majority it waits up to 3 s, or half of the timeout if no replica answers, and then trusts the view.
A view of 9733fbdfae7e sends no cursor. The proxy syncs once for each batch that advances its cursor, and refuses the read if that fails.
