# A dry run hides the refusal of a moved shard

**Found by** an independent model-run test of the fix for [a shard that resumed before its registry](shard-resumed-before-its-registry.md).

**Symptom.** Only a damaged copy of the registry had a port's moves. `recover 'nl/*' --dry-run` planned the port on a removed node without a refusal, and `recover` refused it.

**Cause.** A dry run plans a data shard under the nodes' present registry, and omits the refusal that the registry's recovery would end.

**Still open.** No fix was tried, for lack of time. The plan needs the registry that the dry run has not recovered.

**Test.** `TestPortResumesAfterAMoveThatFollowsItsOnlyBackup`, an expected failure.
