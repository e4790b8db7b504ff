# `snapshots` hid the usable snapshot

- **Found by:** an independent model-run test of the views.
- **Symptom:** With one of two attesters down for 10 checkpoints, no usable snapshot was listed, although views restored one.
- **Cause:** The listing ended after six deleted manifests, and counted those of the single attester, which replicas retain separately.
- **Fix:** It counts deleted manifests for each single attester, and for all others together.
- **Test:** `TestListingReachesTheUsableSnapshotBehindThoseOfOneAttester`.
- **Cost:** Up to six more requests for each attester.
- **Limit:** Each attested view version costs a request to the replicas. An unfiltered listing took 4.7 s for 2,000 versions and 41 s for 20,000; one for another view's name took 0.3 s.
