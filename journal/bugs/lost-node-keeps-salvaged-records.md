# A node that is named as lost keeps its salvaged records beyond erasure

**Found by** a model-run review of `recover`, as [a suspicion](recovery-at-position-zero-keeps-the-old-log.md), and then reproduced on real processes.

**Symptom.** After `recover --lost-node` for a node with a longer damaged store, that replica does not join, and keeps an erased payload. `status` reports `catch_up_failed`, and `compact` fails.

**Cause.** A replica joins no leader below its set-aside records, since they may be the last copy of receipts. They have no index, so only their deletion erases them.

**Fix.** Once a majority holds the whole history of a later epoch that ends below those records, the node moves the replica to the quarantine and rejoins. That needs no proof that this very loss was accepted, because nothing is deleted. Erasure by key reaches the quarantine.
A recovery at feature level 1 has no epoch, so the replica then still waits until the shard has grown past the records.

**Test.** `TestErasureReachesTheSalvagedRecordsOfANodeThatIsNamedAsLost`. Its variant `AtTheFirstFeatureLevel` is the expected failure.

**Cost.** `compact` fails until an operator removes the directory.
