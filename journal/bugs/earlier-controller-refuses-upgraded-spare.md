# An earlier controller moves no replica to an upgraded node

**Found by** an independent model-run test of upgrades.

**Symptom.** With the spare upgraded first, the controller and `shard move` of c66c6c60ddc0 said that it "runs an earlier release", and replaced no dead replica.

**Cause.** 9733fbdfae7e removed `supports_spellings` from a node's status, which that release requires of a destination.

**Fix.** Nodes report the field again. It must stay while a rolling upgrade from that release is supported.

**Test.** `TestPreviousReleaseMovesAReplicaToAnUpgradedNode`.

**Cost.** One constant field.
