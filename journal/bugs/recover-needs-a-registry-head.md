# `recover` needs a signed head of the registry

- **Found by:** an independent model-run test of `recover`.
- **Symptom:** `recover` times out if every copy of the registry is lost, and no replica of it has stored a signed head.
- **Cause:** A client learns the nodes only from a signed registry, and no head is signed before the recovery.
- **Fix:** With an accepted loss of the registry, `recover` sends its request to the seeds. Each accepts only its own node key. The client still trusts only the head that they then sign.
- **Test:** `TestRecoverResumesWhenNoNodeHasASignedHeadOfTheRegistry`.
- **Cost:** This recovery needs a node's key and a command of its own. The keys of the genesis are then valid again, as after the restore of an old backup.
