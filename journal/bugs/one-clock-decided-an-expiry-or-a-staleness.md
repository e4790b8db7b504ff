# One node's clock extended a grant or `max_staleness`

**Found by** a model's review of the code, and reproduced by an independent model-run test on 9733fbdfae7e.

**Symptom.** A lone node that started with a slow clock listed a shard's grants for an expired `configure` key. With a `max_staleness` above 60 s, it sent an erased payload after that limit.

**Cause.** The registry's time was the local clock until a majority had answered once. A stored confirmation that could not be trusted counted as 60 s old, whatever the limit.

**Fix.** Until a majority has reported its clocks, `Tracker.GetLatestTime` of a registry follows every expiry, so each caller answers an expiring grant with `not_ready`.
An untrusted confirmation is as old as the limit at the start.

**Tests.** `TestRegistryAcceptsNoExpiringGrantBeforeAMajorityReportsItsClocks`; `TestReplicaRestartedWithAnEarlierClockServesNoRecordsWithoutAMajority` with a raised limit.

**Cost.** On a node that has restarted without the registry's majority, `recover` needs a grant without an expiry, or the node's key.
After a start with an earlier clock or `trust_disk_after_reboot`, reading in an outage needs the limit raised while the node runs.
