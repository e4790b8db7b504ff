# `status` reported a lost shard on a healthy node

- **Found by:** an independent model-run test of e7ae6b4, which caused it.
- **Symptom:** A node rebuilt its copy of the registry from a peer that had missed a shard's creation. After the copy had caught up, `status --wait` still failed with `log_erasure_overdue`, and advised replacing the disk.
- **Cause:** The node compared its write-ahead log with the registry only after a wipe: 10 s after its start, then every 15 minutes by default.
- **Fix:** While the problem is reported, each new version of the registry repeats the check. The problem still shows while the copy lags.
- **Test:** `TestLostShardProblemClearsOnceTheRegistryCopyCatchesUp`.
- **Cost:** None.
