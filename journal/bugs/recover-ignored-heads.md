# `recover` ignored heads and emptied a shard

**Found by.** Independent model-run tests of the operator's tools.

**Symptom.** After a restore on one of four nodes, `recover --head` restarted an unrestored shard at its genesis and exited with 0.
Position 2 got a second receipt. A lagging survivor, or a killed restore, had the same effect.

**Cause.** Heads were compared only with a replica that had finished a restore. Without a head, any log would do, even an empty one.

**Fix.** After the freeze, the recovering node applies the rest of its log to a copy of its state, and compares the result with each head.
If the nodes that lost data can form a quorum, it needs a head or `--accept-loss-after` with the exact position at which the log ends.
Entries after a gap in a write-ahead log always need the latter. `restore` names the shards that it leaves out.

**Tests.** `TestRestoreNamesTheShardThatRecoverThenRefusesToEmpty`, `TestRecoverNamesThePositionAfterWhichAMajorityMayHaveLostReceipts`
and `TestHeadDoesNotAcceptTheLossOfEntriesAfterAGap`.

**Cost.** Plain `recover` no longer resumes a shard whose majority lost data, even if in fact no receipt is missing. A node that has yet
to join counts as emptied. A recovery takes four rounds of queries instead of two, and a refusal after the freeze leaves the replicas unconfirmed.
