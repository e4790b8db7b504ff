# A node's key ignored the allowlist

**Found by** an independent model-run test of the operator's commands.

**Symptom.** Any node's key and certificate read records from outside the allowed networks.

**Cause.** The check of the address came after the exemption of nodes from grants, and the service for peers had none.

**Fix.** Both check the address, except for the public registry. A peer connection carries a data shard's messages only
if its address is allowed, or is the IP address at which that node is registered. Pings and the registry's messages always pass,
because a mistaken list would otherwise stop the registry that must correct it.

**Test.** `TestNodeKeyReadsRecordsOnlyFromAnAllowedNetwork` and `TestReplicaOutsideTheAllowlistAndItsRegisteredAddressGetsNoRecords`.

**Cost.** A node outside the allowlist cannot copy history or snapshots, so the list must include the nodes' networks. If it
is registered by host name or connects through NAT, it also replicates no data shard, and one that it leads can stall until the list is corrected.
