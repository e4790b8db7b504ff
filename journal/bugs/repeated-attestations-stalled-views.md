# Repeated attestations kept views from starting

- **Found by:** an independent model-run stress test.
- **Symptom:** After 500,000 copies of one attestation, the view of a shard with one event was not ready in 60 s.
- **Cause:** Each copy was kept, and traced to the genesis with a request of its own.
- **Fix:** An offer keeps one attestation for each key and grant.
- **Test:** `TestRepeatedAttestationIsTracedOnce`.
- **Cost:** None.
