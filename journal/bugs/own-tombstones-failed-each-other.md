# An erasure's own tombstones failed each other's conditions

**Found by** an independent model-run test of recent fixes to erasure, on real processes. [The watch of tombstones](concurrent-erasures-lifted-a-hold.md) had caused it, before any release.

**Symptom.** The keys had been in a container that was emptied and is on hold now. Of the tombstones of `PlanErasure`, `AppendEntries` saved only the first. `submit` of 34,000 keys exited with 4 after 32 tombstones.

**Causes.** A tombstone watched all others if any container of its keys had a hold. `SubmitCheckedProposal` counted an attempt that had saved a tombstone towards its limit.

**Fix.** A key without a remaining packing or emptying can neither gain nor lose a hold by another erasure, so its tombstone watches none. A condition sees only its own shard, so the same holds if only another shard keeps them, as a second test found. That covers the erasure of a whole shipment. The limit of attempts is for each tombstone.

**Tests.** `TestPlannedErasureOfAPortsKeysThatWerePackedInTheCountrysShardIsSavedWhole`, `TestPlannedErasureOfTheFormerContentsOfAHeldContainerIsSavedWhole` and `TestProposalWhoseTombstonesFailEachOthersConditionsIsSavedWhole`.
`TestBulkErasureBesideAHoldFailsNoConditionOfItsOwn` now erases single packings, since its whole keys no longer watch tombstones.

**Cost.** None. `submit` still checks again after each tombstone that watches the others.
