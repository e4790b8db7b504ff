# `node remove` accepted the node with a shard's last copy

**Found by** an independent model-run test of the operator's tools.

**Symptom.** A shard's present replicas were empty or down. Removing the node of its former replica exited with 0, after which `recover` offered only position 0.

**Cause.** The check covered only the positions that a present replica reported.

**Fix.** It also refuses while a shard without a leader ends before the last position that the node held. With a leader, a shorter shard is an accepted loss.

**Test.** `TestNodeRemoveKeepsAFormerReplicaWhoseSuccessorsReportNothing`.

**Cost.** A former replica's node cannot be removed while all of that shard's replicas are down.
