# Erasures missed the records that a recovery gave up

**Found by** a model-run review of `recover`.

**Symptom.** A former replica that reported `former_replica_fork` kept erased content, and `compact` waited until its disk was replaced.

**Cause.** Deletion was the only erasure of a former replica. This one is never deleted, since it has the last copy of receipts, and the shard's later tombstones are on another chain.

**Fix.** The node reads the recovered shard's tombstones after the last common position, proved into a confirmed head, and stubs what they name at any position. It does so for `compact` and in each erasure cycle, once a majority of the successors holds the whole history. The stubs cite a position that no log reaches. Chain hashes and signatures still verify, and `fsck` accepts such stubs only in a store whose state records them. A later recovery from that replica treats them as damage, because no peer could verify them.

**Tests.** `TestErasureReachesRecordsThatARecoveryGaveUp`, `TestForeignStubPassesAScrubButNotTheCheckOfARecovery`, `TestFormerReplicaThatIsLongerThanTheRecoveredShardRaisesAnAlarm`.

**Cost.** The state has the field `has_foreign_stubs`. The first erasure deletes the replica's snapshots, and each start reads the tombstones again.

Later fixes cover [uncommitted events](former-replica-kept-uncommitted-events.md) and [a key that only the abandoned records have](erase-refused-an-abandoned-key.md).
