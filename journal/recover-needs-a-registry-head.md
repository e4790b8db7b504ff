# `recover` needs a signed head of the registry

- **Found by:** an independent model-run test of `recover`.
- **Symptom:** `recover` times out if every copy of the registry is lost, and no replica of it has stored a signed head.
- **Cause:** A client learns the nodes only from a signed registry, and no head is signed before the recovery.
- **Fix:** With an accepted loss of the registry, `recover` sends its request to the seeds. They authorize it by their replica, or else by the genesis. The client still trusts only the head that they then sign.
- **Test:** `TestRecoverResumesWhenNoNodeHasASignedHeadOfTheRegistry`.
- **Cost:** A key of the genesis can start this recovery even if a lost entry had revoked it, as after the restore of an old backup.
