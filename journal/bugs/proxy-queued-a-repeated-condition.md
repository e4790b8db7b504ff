# A repeated conditional request stopped a proxy's appends to a healthy port

- **Found by:** an independent model-run test of the clients.
- **Symptom:** While `nl` had no majority, the repeat of a refused conditional request to `nl/ams` blocked all later requests with an idempotency key.
- **Cause:** The proxy resolved a condition before queuing it only for a new request, but `Enqueue` also takes a refused one.
- **Fix:** It does so for both. From reading, an outage that starts between that check and the upload still delays the queue; no run has shown that.
- **Test:** `TestRepeatOfARefusedRequestIsNotQueuedWithAnUnresolvedCondition`.
- **Cost:** One more resolution for such a repeat.
