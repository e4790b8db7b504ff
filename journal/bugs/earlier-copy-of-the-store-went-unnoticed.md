# An earlier copy of the store went unnoticed for idle shards

**Found by** an independent model-run test of the operator's tools.

**Symptom.** The store was replaced by an earlier copy of itself. `status --check` passed 30 s later, but a restore lacked 5 receipts and a tombstone.

**Cause.** Only the owner record showed a replacement, and a copy has the same. An idle shard listed its tail once in 5 minutes.

**Fix.** With each poll of the owner, a node lists the tail of one shard that it leads, in turn. If two listings end before the position that the replica has seen stored, the node treats the store as replaced, for all its replicas.

**Rejected.** A listing of every tail in each poll, whose cost grows with the shards. A check of only the newest chunk, which misses a copy that was not atomic.

**Tests.** `TestIdleShardsReplaceTheChunksThatAnEarlierCopyOfTheStoreLacks` and `TestLostChunkIsDetectedOnce`.

**Cost.** One more listing of each store from each node in 2 s.

**Open.** The promise is 2 s. A node needs up to 2 s for each shard that it leads, and `status --check` passes until then. The rejected listing of every tail would keep the promise, at 43,200 requests a day for each idle shard and store, in place of 288.
`TestOnePollDetectsAnEarlierCopyOfTheStore` is the expected failure.
