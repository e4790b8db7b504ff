# An image from a node's first start founded the country again (partly open)

**Found by** an independent model-run test of object stores.

**Symptom.** One node rebooted from an image that preceded the founding, and the others lost their disks. The shards restarted empty and issued receipts for used positions, although the store had the history.

**Cause.** The shards of the genesis are [exempt from the check for old images](old-image-founded-a-port-again.md), and the founder never asked the store.

**Fix.** A node does not claim that such a shard is new if a configured store has one of its objects. The registry's owner record would not do: a shard's nodes may first start after the registry has written that.

**Test.** `TestFirstImageDoesNotFoundAStoredShardAgain`.

An independent model-run test found two faults in that fix. A silent first store used up the timeout, and so hid the second. And every restart of a founding node waited for a silent store, 21 s with 24 shards.
The stores are now asked together, and only for a replica without records (`TestSilentFirstStoreHidesNoObjectOfTheSecond`, `TestReplicaWithRecordsOpensWithoutAskingTheStore`).

**Still open.** Without a store that answers at that start, the disks equal those of a first start, which must need no store. No node has the fact. `TestFirstImageDoesNotFoundAShardAgainWithoutAnObjectStore` is the expected failure.

**Cost.** Two listings for each shard of the genesis at a node's first start, which a silent store delays by 5 s for each batch of shards that it opens.
