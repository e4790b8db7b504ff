# A lagging replica denied a live grant

**Found by** an independent model-run check of recorded requests.

**Symptom.** During an outage, a consumer with a live grant stopped with `permission_denied`.

**Cause.** A replica that could not confirm its position still returned the verdict of its own state, and consumers take that code as final.

**Fix.** It answers `no_quorum`, also in place of `network_not_allowed`.

**Test.** `readservice.TestLaggingReplicaWithoutAMajorityDeniesNoPermission`.

**Cost.** Without a majority, a key that has no grant waits for its timeout. It gets no content.
