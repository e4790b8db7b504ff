# The proxy answered `unknown` for requests that it had not stored

- **Found by:** an independent model-run test of the clients.
- **Symptom:** After an outage and a restart of the proxy, 10 of 24 such events never reached the log.
- **Cause:** A request waited in memory behind a running upload, or failed its lookup of the shard or condition, and was answered like a stored one.
- **Fix:** A request that ends without a result is withdrawn, waits for a running sync that includes it, and is refused unless the outbox has it queued or saved.
  A model-run review showed that the first fix refused a repeat during that sync, and missed a full disk and the repeat of a refused request.
- **Test:** `TestOnlyAStoredRequestIsUnknown`, `TestRepeatOfARefusedRequestIsNotUnknownInAnOutage`, `TestRequestThatAFullDiskCannotQueueIsRefused`.
- **Cost:** In an outage, more requests get `refused` with status 503. A request whose own sync stalls is answered after its timeout.
