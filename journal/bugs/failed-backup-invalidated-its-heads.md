# A failed backup made the only copy of some receipts unrestorable

**Found by** an independent model-run test of backups over time, on 9733fbdfae7e.

**Symptom.** A backup had 100 receipts that the object store lacked, and the country was restored from the store onto new nodes. The next run
exited with 5 and said "keep this backup". Afterwards `fsck --backup` failed, and no node could restore those receipts.

**Cause.** The run copied the registry although a shard had failed. The new registry ended the former replica set below the stored head. A restore
has one registry for all shards, and nothing checked that it still verified each of them.

**Fix.** `acceptRegistry` runs before the registry's head is replaced, also when another shard's new head needs that. If the new state rejects a stored
head that the previous one verifies, the run fails with `fork_detected` and keeps the previous head. Shards whose new heads the old registry verifies are still updated.

Keeping a registry position for each shard was rejected: the restored nodes follow one registry, which would refuse such a head anyway.

**Test.** `TestRunKeepsTheRegistryThatVerifiesALostHistory`.

**Cost.** Each run replays the stored registry once. If the registry has grown, it replays it twice and opens every stored shard. After a lossy restore onto new nodes, the
old directory takes no new entries or erasures, and scheduled runs need a new one.
