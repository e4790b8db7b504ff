# `recover` ignored a former replica, which then deleted the last copy of receipts

**Found by.** An independent model-run review of `recover`.

**Symptom.** After a move, all current replicas lost their disks. `recover` continued from a backup, although the outgoing node ran and held
1,000 later receipts. That node deleted them once the new history was longer.

**Cause.** Only open replica sets and known memberships were asked. Before a deletion, positions were compared, but no hashes.

**Fix.** A recovery asks every node of an ended set that still has a replica, and can continue from it. If receipts may be lost, one that does
not answer needs `--lost-node`. A former replica is deleted only if its successors have its chain hash; otherwise it reports `former_replica_fork`.

**Tests.** `TestRecoverContinuesFromAFormerReplica`, `TestFormerReplicaKeepsRecordsThatARecoveryLost`.

**Cost.** The peer call `GetChainHash`. A former node that does not answer delays each step of `recover` by up to 3 s.
