# `recover` resumed a shard on a replica that lacked its earlier records

**Found by** an independent model-run test of the runbooks.

**Symptom.** A replica had started from a checkpoint and voted, when the two other disks were lost. `recover` exited with 0, but the empty replicas had nothing to copy, so the shard got no majority and served no record.
A second `recover` saw a leader. With an older backup on one node, it failed for good with "cannot compare its log with the known head".

**Cause.** `recover` checked that peers can copy the applied records only for a log that begins with the genesis. Nothing checked that the backfill still had a source.

**Fix.** Unless objects hold the whole gap, a peer must prove the genesis, or the first missing record, into the tree at the start of the log. Otherwise `recover` refuses, and names `restore --from-store` or a backup on another node, from which the backfill continues.
If a majority can form without those records, `--accept-loss-after` still resumes the shard, and the plan names the gap.
The backfill does not read the tail itself: it needs consistency proofs and checkpoint states, which a restored peer already serves.

**Tests.** `TestRecoveryDuringABackfillNeedsAPeerWithTheEarlierRecords`, `TestGapThatPeersCanSkipNeedsItsAcceptance` and `TestRecoverNamesTheRestoreThatAnUnfinishedBackfillNeeds`.
The finder's script expected the first `recover` to succeed. Its adapted copy requires the refusal, follows it, and then checks every receipt as before.

**Cost.** Up to two requests to each peer, and a restore before such a recovery. A peer that has the end of the gap only as unapplied entries does not count as a source.
