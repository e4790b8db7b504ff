# A dry run hid the refusal of a moved shard

**Found by** an independent model-run test of the fix for [a shard that resumed before its registry](shard-resumed-before-its-registry.md).

**Symptom.** Only a damaged copy of the registry had a port's moves. `recover 'nl/*' --dry-run` planned the port on a removed node without a refusal, and `recover` refused it.

**Cause.** A dry run planned a data shard under the nodes' present registry, and omitted the refusal that the registry's recovery would end.

**Fix.** The registry's plan lists the shards to which it gives other nodes. The dry run prints no plan for those, and fails with `not_ready`.

**Test.** `TestPortResumesAfterAMoveThatFollowsItsOnlyBackup`.

**Cost.** The field `moved_shards`. Such a shard can be previewed only after the registry's recovery.
