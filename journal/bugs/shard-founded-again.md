# A shard was founded a second time

**Found by** independent model-run tests, of the operator's tools and of recorded histories.

| Symptom | Cause |
|---|---|
| A shard's nodes started on empty disks, one with a slow clock. The shard restarted at position 1 without `recover`. | A node took a shard for new if its own clock said that its log predated the shard's creation. |
| A country with one replica forked after one flipped bit in a former node's copy of the registry. | That node fell back to the genesis, which placed the shards on it. Nothing recorded that it had deleted their replicas. |
| A shard whose storage directory was missing restarted empty at the second start. | The first start recorded the loss, but the intact log's claim that the shard was new overrode that record. |

**Fix.** The log's identity holds a *founding floor*, a position of the registry. A node founds only shards that were created above it. After any loss it is
unknown, until a majority of the registry confirms its size. It rises over each shard that leaves the node, before the replica is deleted. No clock is involved.
The floor counts only for a replica without any record in the log.

**Tests.** `TestEmptiedNodeWithASlowClockDoesNotFoundItsShardAgain`, `TestNodeThatLostItsRegistryCopyDoesNotFoundAFormerShardAgain`, `TestShardWithoutItsStorageDirectoryIsNotFoundedAtALaterStart`.

**Cost.** `shard create` waits until one of the chosen nodes knows its floor, usually within 100 ms of its start. A program that calls `Configure` sooner
gets a shard that needs `recover --accept-loss-after SHARD=0`. The identity and the node's status have one more field each.
