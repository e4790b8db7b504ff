# The proxy answered `unknown` for requests that it had not stored

- **Found by:** an independent model-run test of the clients.
- **Symptom:** After an outage and a restart of the proxy, 10 of 24 such events never reached the log.
- **Cause:** A request waited in memory behind a running upload, or failed its lookup of the shard or condition, and was answered like a stored one.
- **Fix:** The uploader and the timeout each try to claim a request. An unclaimed one is refused, unless the outbox has its key; a claimed one is answered after its sync.
- **Test:** `TestOnlyAStoredRequestIsUnknown`.
- **Cost:** In an outage, more requests get `refused` with status 503.
