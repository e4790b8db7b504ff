# One key kept views from a valid snapshot

- **Found by:** an independent model-run review of the views.
- **Symptom:** A key with two attester grants, one of them rotated, attested six snapshots that no replica had. A starting view then ignored the valid one before them, and replayed or waited.
- **Cause:** A start had six attempts in all, and traces the attesters only after a snapshot has loaded.
- **Fix:** Each set of attesting grants has its own six attempts.
- **Test:** `TestUnavailableSnapshotsOfOneKeyWithTwoGrantsHideNoOtherSnapshot`.
- **Cost:** If no snapshot is available, a start searches all of the shard's attestations.
