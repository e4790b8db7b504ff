# An image from a node's first start founded the country again

**Found by** an independent model-run test of object stores.

**Symptom.** One node rebooted from an image that preceded the founding, and the others lost their disks. The shards restarted empty and issued receipts for used positions, although the store had the history.

**Cause.** The shards of the genesis are [exempt from the check for old images](old-image-founded-a-port-again.md), and the founder never asked the store.

**Fix.** A node does not claim that such a shard is new if a configured store has one of its objects. The registry's owner record would not do: a shard's nodes may first start after the registry has written that.

**Test.** `TestFirstImageDoesNotFoundAStoredShardAgain`.

An independent model-run test found two faults in that fix. A silent first store used up the timeout, and so hid the second. And every restart of a founding node waited for a silent store, 21 s with 24 shards.
The stores are now asked together, and only for a replica without records (`TestSilentFirstStoreHidesNoObjectOfTheSecond`, `TestReplicaWithRecordsOpensWithoutAskingTheStore`).

Without a store that answers, one such image still sufficed beside empty disks, because one node's claim founded a shard. A shard of the genesis now needs the claim of a majority of its nodes.
`init` gives it to all of them, so a first start still tolerates a replaced disk on a minority (`TestFirstImageBesideEmptyDisksDoesNotFoundTheCountryAgain`).

**What no fix reaches.** If a majority boots from such images and the other disks are empty, every byte on every disk equals that of a first start, which must need no store. No node has the fact, and every replica has failed.
Requiring the claim of all nodes would only move that bound, and make one reboot during a first start need `recover`. `TestFirstImageDoesNotFoundAShardAgainWithoutAnObjectStore` is the expected failure.

**Cost.** Two listings for each shard of the genesis at a node's first start, which a silent store delays by 5 s for each batch of shards that it opens.
If a majority of a shard's nodes first starts without the `data/` of `init`, or reboots before it has met its peers, that shard needs `recover --accept-loss-after SHARD=0`.
