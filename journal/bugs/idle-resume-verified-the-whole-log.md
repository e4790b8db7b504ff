# A resume on an idle shard verified the whole log again

- **Found by:** a model-run test of restarts after a bulk erasure.
- **Symptom:** A view with a current saved state needed 26 s and read 1.5 GiB to start.
- **Cause:** Its stream starts from the verifier of the previous save, and a busy view's previous save is its first.
- **Fix:** A view keeps a verifier every 65,536 entries while it serves too.
- **Test:** `TestResumeOnAnIdleShardVerifiesOnlyRecentEntriesAgain`.
- **Cost:** One encoding of the verifier for each 65,536 entries.
