# A restore dropped a port that the stored registry lacked

**Found by** an independent model-run test of the operator's tools.

**Symptom.** A new port's chunks reached the store before the registry's, and all disks were lost. `restore --from-store` and `recover` exited with 0, and gave up its 100 stored receipts without naming it.

**Cause.** Both looked only for the shards that the registry lists.

**Fix.** The choice of a registry's history also lists the store's shards. One that the chosen registry lacks, by name and ID, shows that a longer registry existed, so both commands name it and need `--accept-loss-after` for the registry.

That state arose because only the registry's replicas uploaded it, on their own schedule. Each replica of a later shard now first uploads its node's verified copy of the registry, if the store lacks the shard's creation.
It adds nothing to a store that has another history of the registry, and a failure does not hold back the shard's chunks, which a backup of the registry can still make usable.

**What no fix reaches.** If the store then loses that chunk, or refuses only the registry's, and every disk is lost too, nothing has the port's replica set. No head of it can be verified, and only the root keys could invent another.

**Tests.** `TestPortRestoresAlthoughNoReplicaOfTheRegistryHasStoredItsCreation`, `TestFirstChunkOfAPortStoresItsCreation` and `TestPortAddsNoChunkToAnotherHistoryOfTheRegistry`.
`TestRestoreAndRecoverNameAStoredPortThatTheStoredRegistryLacks` has the refusal, and the expected failure for a lost chunk.

**Cost.** One listing of the store in a recovery, and one before the first upload of each replica after a start. Objects that an earlier recovery abandoned, which `status` reports as `object_unknown`, cause the same refusal until they are moved away.
