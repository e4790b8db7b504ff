# Recover omitted a grant whose revocation it discarded

- **Found by:** an independent model-run review of the changes to `recover`.
- **Symptom:** After a loss was accepted before a damaged record, a revoked key could append again, and `grants_to_review` omitted it. For a salvaged store the list was empty.
- **Cause:** The list came from the position that the replica had applied before the recovery.
- **Fix:** `recover` asks the resumed node again, and reports that list if it differs. If that request fails, it says so and keeps the first list.
- **Test:** `TestRecoverListsAGrantWhoseRevocationItDiscards`.
- **Cost:** One more listing for each resumed shard.
- **Dry run:** It omitted the same grant. With `--accept-loss-after`, the node now lists the grants at that position if its intact records end there (same test). Each page of that listing reads all its records.
- **Replaced:** That missed a prefix that needed a repair or was empty. The dry run now lists the grants of the plan: [One decision for each recovery](../decisions/recovery-decision.md).
