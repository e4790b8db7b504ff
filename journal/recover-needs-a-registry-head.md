# `recover` needs a signed head of the registry

- **Found by:** an independent model-run test of `recover`.
- **Symptom:** `recover` times out if every copy of the registry is lost, and no replica of it has stored a signed head.
- **Cause:** A client learns the nodes only from a signed registry, and no head is signed before the recovery.
- **Fix:** None yet. A client would have to act on the bare genesis, whose nodes and keys may have been replaced. Restore a backup of the registry first.
- **Test:** `TestRecoverResumesWhenNoNodeHasASignedHeadOfTheRegistry`, expected to fail.
- **Cost:** None.
