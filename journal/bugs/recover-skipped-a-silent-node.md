# `recover` dropped receipts that a running node held

**Found by.** An independent model-run test of storage and recovery.

**Symptom.** With one disk lost, the `recover` that `status` advised lost 500 receipts: when a link was down, when the complete replica
was paused, and when a backup outranked entries that it had not applied.

**Cause.** An emptied node counted towards the majority. A backup was compared with the applied position. An emptied node advised `recover`
whenever it saw no leader.

**Fix.** The recovering node refuses while absent and emptied nodes can form a quorum. A backup outranks a log only once a replay has found where
that log ends. A replica that does not vote gives no advice while a voter may still resume by itself.

**Tests.** `TestRecoverWaitsForACompleteReplicaBehindACutLink`, `TestRecoverWaitsForAPausedCompleteReplica`,
`TestRecoverComparesABackupWithUnappliedEntries` and `TestRecoverDoesNotTrustADiskThatItsNodeHasSuperseded`.

**Cost.** Reports between replicas have more fields. The rule was later [extended to rebooted nodes](recover-trusted-a-rebooted-disk.md).
