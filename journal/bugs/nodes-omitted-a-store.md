# Nodes without one of the stores took a shard over

**Found by** an independent model-run test of the object store.

**Symptom.** After replacements by nodes without `object_store`, or a restore onto new nodes without `second_object_store`, `compact` succeeded while a store kept the erased payload.

**Cause.** The guards knew only sealed segments, and nothing recorded a second store.

**Fix.** Nodes report their number of stores. A move or a catch-up, also of the registry, is refused on a node with fewer than most replicas. Each of two stores holds the marker `owners/registry/second-store`, and a node that finds it without having a second store fails `compact`. `status` reports both as `store_omitted`.
The marker holds no URL, because a node must not send records to an address that it read from a store. Replacing a store's URL by another's is therefore not detected.

**Test.** `TestShardWithOnlyChunksDoesNotMoveToANodeWithoutTheStore`, `TestNodeWithoutTheSecondStoreNeitherCompactsNorJoins`.

**Cost.** Two fields in the protocol, and one more step to retire a store.
