# One key attested a snapshot twice

- **Found by:** an independent model-run test of the views.
- **Symptom:** After a renewal, one key held two attester grants. It rotated one, attested a false state under both keys, and views restored it.
- **Cause:** The count compared only signing keys and grant positions.
- **Fix:** Views, `snapshots` and the replicas' retention read every key that has held a grant, up to the head, and count grants with a common key once. Later rotations count too: a key could attest, rotate, and have the grant renewed for the new key.
- **Test:** the three renewal cases of `TestBadSnapshotIsRefusedWithReasonAndOlderOneIsUsed`, and `TestOneKeyWithTwoGrantsDisplacesNoFullyAttestedSnapshot`.
- **Cost:** One more request at a start for each rotated attester.
