# An earlier release accepts a gap without a quarantine

**Found by** an independent model-run test of the fix for [a shard that resumed before its registry](shard-resumed-before-its-registry.md).

**Symptom.** During a rolling upgrade, an accepted gap quarantined nothing, not even the entries of an upgraded node. The refusal before it had said to copy those disks.

**Cause.** Only the recovering node copies the logged entries, or asks for an upgrade. The command does not check that node's release.

**Still open.** No fix was tried, for lack of time. The command could refuse an accepted gap on such a node.

**Test.** `TestGapThatAnEarlierReleaseAcceptsKeepsTheLoggedEntries`, an expected failure.
