# A node's key ignored the allowlist

**Found by** an independent model-run test of the operator's commands.

**Symptom.** Any node's key and certificate read records from outside the allowed networks.

**Cause.** The check of the address came after the exemption of nodes from grants, and the service for peers had none.

**Fix.** Both check the address, except for the public registry. Raft connections are still accepted from any address, because a
mistaken list would otherwise stop the registry that must correct it. So the key of a shard's current replica can still
impersonate it from outside.

**Test.** `TestNodeKeyReadsRecordsOnlyFromAnAllowedNetwork`.

**Cost.** A node outside the allowlist cannot copy history or snapshots, so the list must include the nodes' networks.
