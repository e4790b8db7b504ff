# Recover omitted a grant whose revocation it discarded

- **Found by:** an independent model-run review of the changes to `recover`.
- **Symptom:** After a loss was accepted before a damaged record, a revoked key could append again, and `grants_to_review` omitted it. For a salvaged store the list was empty.
- **Cause:** The list came from the position that the replica had applied before the recovery.
- **Fix:** `recover` asks the resumed node again, and reports that list if it differs. If that request fails, it says so and keeps the first list.
- **Test:** `TestRecoverListsAGrantWhoseRevocationItDiscards`.
- **Cost:** One more listing for each resumed shard.
- **Open:** The list before the recovery, and so `--dry-run`, still omits the grant (same test, expected to fail). The node would have to repair and verify the prefix for that request. No fix was attempted.
