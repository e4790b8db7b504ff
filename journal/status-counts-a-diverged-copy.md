# `status` counts a diverged copy

- **Found by:** an independent model-run test of the operator's tools.
- **Symptom:** After one node was restored from an abandoned history and another lost its disk, `status` reported two copies of receipts that had one.
- **Cause:** `internal/tools/operator/copies.go` compares only positions, also for a replica that has not joined. The guard of `node remove` appears to use the same count.
- **Fix:** None was attempted.
- **Test:** None.
- **Cost:** None.
