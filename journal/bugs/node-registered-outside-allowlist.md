# A node could be registered outside the allowlist

**Found by** an independent model-run review of [the allowlist for nodes](node-key-ignored-allowlist.md).

**Symptom.** `init` accepted `networks` with only the clients' network, and no data shard started. `node add` accepted such a node too.

**Cause.** Only `network set` compared the nodes' addresses with the list.

**Fix.** `init`, `node add` and `node set-address` make the same comparison. Each command repeats it after its change, because a second review let two of them overlap; only that review's script shows the race.

**Test.** `TestNoCommandRegistersANodeOutsideTheAllowlist`.

**Cost.** The list must be extended before such a node is registered.
