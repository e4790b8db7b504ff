# A removed CA certified the next one

- **Found by:** an independent model-run review of the earlier fixes.
- **Symptom:** After a second `certificate add-ca` without `--ca-directory`, a recent backup refused the nodes' certificates, and `recover` failed.
- **Cause:** The default directory still held the first CA, and nothing checked that the registry listed it.
- **Fix:** `add-ca` creates no CA under an unlisted predecessor.
- **Test:** `TestRemovedCACertifiesNoSuccessor`.
- **Cost:** Every replacement after the first needs `--ca-directory`, while the first CA's key is in the default directory.
