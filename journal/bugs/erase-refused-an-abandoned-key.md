# `erase` refused a key that only abandoned records have (partly open)

**Found by** a model-run review of [the erasure in former replicas](erasure-missed-abandoned-records.md).

**Symptom.** A recovery had given up a node's records. `erase` of a key in them exited with 3, "0 events matched", and that node kept the payload.

**Cause.** To catch a mistyped key, the command omitted every key without an event in the current history.

**Fix.** In a shard with an epoch that names a lost node which is still registered, the tombstone also covers those keys. The warning stays. That node may be down, so the planner cannot ask it.

**Test.** `TestErasureReachesAbandonedKeysAndUncommittedEventsOfAFormerReplica`.

**Still open.** A former replica's uncommitted entries are not erased, and `compact` names it; the end of the test is expected to fail.
An uncommitted entry may be a receipt's only copy and has no position, so neither a stub nor its deletion is safe.

**Cost.** One search for epochs in each shard where a key has no event. In such a shard, a mistyped key gets a tombstone and exit code 0 until the lost node is removed.
