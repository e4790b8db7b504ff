# `status` preferred a longer abandoned history

- **Found by:** an independent model-run review of [the count of copies](status-counts-a-diverged-copy.md). No release has this.
- **Symptom:** Without a leader, `status` reported the only running holder of the current history as diverged, and a node with an abandoned one as the only copy.
- **Cause:** The longest replica defined the shard's history, even a stale one.
- **Fix:** If a voter's history differs, no stale replica defines it. Without a leader the remedy still says that either history may be valid.
- **Test:** `TestStatusCountsARestoredReplicaOnlyOnTheSameHistory`.
- **Cost:** A second round of comparisons in that case.
- **Still open:** A second review showed the reverse case, in which the voter is a returning lost node. No fix was attempted.
