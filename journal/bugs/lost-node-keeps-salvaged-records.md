# A node that is named as lost keeps its salvaged records beyond erasure

**Found by** a model-run review of `recover`, as [a suspicion](../recovery-at-position-zero-keeps-the-old-log.md), and then reproduced on real processes.

**Symptom.** After `recover --lost-node` for a node with a longer damaged store, that replica does not join, and keeps an erased payload. `status` reports `catch_up_failed`, and `compact` fails.

**Cause.** A replica joins no leader below its set-aside records, since they may be the last copy of receipts. They have no index, so only their deletion erases them.

**Fix.** None. Deleting them needs proof that this very loss was accepted, and an epoch that names the node may be an earlier recovery's. Replace the disk, or wait until the shard has grown past them.

**Test.** `TestErasureReachesTheSalvagedRecordsOfANodeThatIsNamedAsLost` is the expected failure.
