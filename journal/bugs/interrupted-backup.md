# An interrupted backup made the previous one unrestorable

**Found by** an independent model-run test of backup and restore.

**Symptom.** After two nodes were replaced, a backup was interrupted after its first shard. `restore` then refused that shard with `invalid_head`.

**Cause.** The shard's only head was replaced before the registry, which is copied last, listed the nodes that had signed it.

**Fix.** A new head replaces the old one only once the backup's own registry verifies it. If necessary, the registry is copied first. `fsck --backup` checks each head against that registry.

**Test.** `TestBackupThatStopsAfterOneShardStaysRestorable`.

**Cost.** After a change of its replicas, a shard's backup does not advance while the registry cannot be copied.
