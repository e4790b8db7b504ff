# A restored shard resumed on a replica set that the stored registry had retired

**Found by** an independent model-run test of the runbooks.

**Symptom.** A shard moved after the last backup, and all disks were lost. `recover 'nl/*'` refused the registry, because the store had a longer one, but resumed the shard on its former nodes.
Once that registry was restored, it rejected their heads, and the receipts of that interval could be lost.

**Cause.** Only the registry's own recovery compared the stored registry.

**Fix.** While the registry has no leader, a shard's recovery reads the registry of the store's owner. If that has a further replica set of the shard, heads do not suffice to accept a loss.
With `--accept-loss-after` for the registry, the command recovers that first.

**Test.** `TestRecoverResumesNoShardThatOnlyTheStoredRegistryHasMoved`.

**Cost.** Each such recovery reads the stored registry.
