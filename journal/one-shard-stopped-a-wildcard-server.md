# One shard stopped a relay or view of a country

- **Found by:** an independent model-run test of the views.
- **Symptom:** `relay 'nl/*'` exited after a revocation in one shard, or when one was down at its start. `view 'nl/*'` exited when an unreadable port returned.
- **Cause:** The relay's shards shared one error group, without a retry. The view exited for any shard that stopped before it was ready.
- **Fix:** The relay waits for an unreachable shard and removes a stopped one. Under a wildcard, both exit only when every shard has stopped. A fork in one shard fails `/readyz` and sets `chainlog_integrity_failure`.
- **Test:** `TestRelayOfACountryOutlivesARevocationInOneShard` and `TestServerOfACountryBecomesReadyWhenAnUnreadablePortReturns`.
- **Cost:** None. A stopped shard needs a restart after a new grant. An independent model-run review found that a view stayed ready meanwhile; it now fails `/readyz` (`TestViewOfACountryIsNotReadyOnceAServedShardHasStopped`). The shard itself records that it has served, since a second review showed that probes can miss it. A relay stays ready, since its consumers use the replicas.
