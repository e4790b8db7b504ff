# An added node lacked the country's object stores

**Found by** model-run reproductions of stale seeds, which passed on 9733fbdfae7e.

**Symptom.** In a `dev` cluster, `node add` and then `node replace` failed with `has no object_store`.

**Cause.** [Moves to a node without the store are refused](nodes-omitted-a-store.md), and `node add` wrote exactly such a node.

**Fix.** `node add` writes the stores that a majority of the registry's replicas reports through `GetStoreSettings`. A node sends records to those URLs, so one replica's answer does not suffice, and the call needs `configure`.
Without such a majority, as while most nodes run an earlier release, it writes none, and the move's refusal names the setting.

**Tests.** `TestAddedNodeHasTheStoresOfTheCountry`. `TestShardWithOnlyChunksDoesNotMoveToANodeWithoutTheStore` still covers the refusal.

**Cost.** One call in the protocol. With an S3 store, the new node needs its credentials before its first start.
