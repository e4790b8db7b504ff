# One shard stopped a relay or view of a country

- **Found by:** an independent model-run test of the views.
- **Symptom:** `relay 'nl/*'` exited after a revocation in one shard, or when one was down at its start. `view 'nl/*'` exited when an unreadable port returned.
- **Cause:** The relay's shards shared one error group, without a retry. The view exited for any shard that stopped before it was ready.
- **Fix:** The relay waits for an unreachable shard and removes a stopped one. Under a wildcard, both exit only when every shard has stopped. A fork in one shard fails `/readyz` and sets `chainlog_integrity_failure`.
- **Test:** `TestRelayOfACountryOutlivesARevocationInOneShard` and `TestServerOfACountryBecomesReadyWhenAnUnreadablePortReturns`.
- **Cost:** None. A view [fails `/readyz`](view-ready-without-an-added-port.md) while a shard that it has served is stopped. A relay stays ready, since its consumers use the replicas.
