# `snapshots` hid the usable snapshot

- **Found by:** an independent model-run test of the views.
- **Symptom:** With one of two attesters down for 10 checkpoints, no usable snapshot was listed, although views restored one.
- **Cause:** The listing ended after six deleted manifests, and counted those of the single attester, which replicas retain separately.
- **Fix:** It counts deleted manifests for each single attester, and for all others together.
- **Test:** `TestListingReachesTheUsableSnapshotBehindThoseOfOneAttester`.
- **Cost:** Up to six more requests for each attester.
