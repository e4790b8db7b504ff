# A node could be registered outside the allowlist

**Found by** an independent model-run review of [the allowlist for nodes](node-key-ignored-allowlist.md).

**Symptom.** `init` accepted `networks` with only the clients' network, and no data shard started. `node add` accepted such a node too.

**Cause.** Only `network set` compared the nodes' addresses with the list.

**Fix.** `init`, `node add` and `node set-address` make the same comparison.

**Test.** `TestNoCommandRegistersANodeOutsideTheAllowlist`.

**Cost.** The list must be extended before such a node is registered.
