# `recover` took a shard's nodes from a restored registry

**Found by** an independent model-run test of the operator's tools.

**Symptom.** A replica moved after the backup. The other nodes were restored while its new node was down. `recover` refused the registry, but resumed the shard and lost 500 receipts that the absent node held.

**Cause.** Only the registry's recovery compared the nodes' copies of the registry. A data shard trusted the replica sets in its own node's copy.

**Fix.** Every recovery first fetches the longest copy among the nodes that answer. While the registry has no leader, one that accepts a loss needs each
node's answer or its name in `--lost-node`. Any node that reports a replica is asked, whether the registry places one there or not.

**Test.** `TestRecoverWaitsForAReplicaThatTheRestoredRegistryDoesNotList`.

**Cost.** A recovery asks every node for its status, which takes 3 s if one is silent.
