# An expired grant appended after a pause of a node

- **Found by:** an independent model-run review of the earlier fixes.
- **Symptom:** With one node down and another an hour slow, short pauses of the slow node let entries be saved after their grant's expiry.
- **Cause:** While its peer counted as dead, the node admitted entries by its own clock, and it forwarded them afterwards.
- **Fix:** With fewer than a majority of the clocks, a replica admits no entry under an expiring grant, unless the key holds a renewal without an expiry.
- **Test:** `TestLatestTimeIsUnboundedWithoutAMajorityOfClocks`.
- **Cost:** While a replica hears no majority, it refuses such entries with a retryable error instead of queueing them.
