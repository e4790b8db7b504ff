# After a recovery at feature level 1, `erase` refused a key that only a former replica had

**Found by** a model-run review of [the fix for later levels](erase-refused-an-abandoned-key.md).

**Symptom.** `erase` exited with 3, "0 events matched", and the former replica kept the payload.

**Cause.** Only an epoch made the command cover keys without events, and that level records none.

**Fix.** In a shard that has existed at level 1, it also covers them if a registered node that the shard has left keeps its replica, or does not answer. Covering them always would accept every mistyped key in an upgraded country.

**Test.** `TestEraseCoversAKeyThatOnlyAFormerReplicaHasAtTheFirstFeatureLevel`.

**Cost.** For a key without events in such a shard, one call of up to 5 s to each such node.
