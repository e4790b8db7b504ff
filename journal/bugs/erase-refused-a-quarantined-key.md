# `erase` refused a key that only the quarantine had

**Found by** an independent model-run test of recoveries, on real processes.

**Symptom.** After `recover --accept-loss-after` on a damaged last replica, `erase` of a key in the given-up records exited with 3, "0 events matched", and the quarantine kept the payload.

**Cause.** A plan covered keys without events only after an epoch that names a registered lost node. This epoch names none.

**Fix.** After any epoch, it also covers them while a replica's node reports `records_quarantined`, or does not answer. A node reports that before it answers `recover`: with only the periodic check, an immediate `erase` was still refused.

**At feature level 1** a recovery records no epoch. So the replicas of every shard that has existed at that level are asked too, concurrently. There only a report counts:
with no sign of a recovery, counting a silent node would turn each mistyped key into a success during any outage. While the node with the quarantine is down, `erase` therefore still exits with 3 for such a key (`TestEraseCoversAKeyThatOnlyAStoppedNodesQuarantineHasAtFeatureLevel1`, an expected failure).

**Tests.** `TestAcceptedLossKeepsTheRecordsAfterADamagedOneInTheQuarantine` and `TestEraseCoversAKeyThatOnlyTheQuarantineHasAtFeatureLevel1`.

**Cost.** In a shard with an epoch, a key without events waits up to 5 s for a silent replica, and is then erased with a warning instead of exit code 3.
In a shard that has existed at level 1, it costs a status request to each replica, and the same wait for a paused one.
