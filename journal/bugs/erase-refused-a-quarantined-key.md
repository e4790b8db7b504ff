# `erase` refused a key that only the quarantine had

**Found by** an independent model-run test of recoveries, on real processes.

**Symptom.** After `recover --accept-loss-after` on a damaged last replica, `erase` of a key in the given-up records exited with 3, "0 events matched", and the quarantine kept the payload.

**Cause.** A plan covered keys without events only after an epoch that names a registered lost node. This epoch names none.

**Fix.** After any epoch, it also covers them while a replica's node reports `records_quarantined`, or does not answer. A node reports that before it answers `recover`: with only the periodic check, an immediate `erase` was still refused.

**Open: feature level 1.** A recovery there records no epoch. Asking the replicas of every shard that has existed at that level would let any silent node delay ordinary erasures, and was not attempted.

**Tests.** `TestAcceptedLossKeepsTheRecordsAfterADamagedOneInTheQuarantine`. `TestEraseCoversAKeyThatOnlyTheQuarantineHasAtFeatureLevel1` is an expected failure.

**Cost.** In a shard with an epoch, a key without events waits up to 5 s for a silent replica, and is then erased with a warning instead of exit code 3.
