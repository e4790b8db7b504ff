# A catch-up above the reserve started over

**Found by** an independent model-run test of full disks, on real processes. The fix for [a node with no free byte](node-with-no-free-byte-keeps-a-moved-replica.md) caused it.

**Symptom.** A move of 500 MiB to a node that stayed just above a reserve of 64 MiB reported `catch_up_failed`, "the disk has no room", and took 9 to 21 s.

**Cause.** The catch-up failed once it had spent the budget of one disk check. Its verifier was then ahead of the store, so the next attempt began at the applied position, and charged the stored records again.
A source that was always faster than the budget would never have passed that point.

**Fix.** The catch-up waits for the next renewal, and fails only when the disk is too full for one. Records that are already stored cost no budget. The same move took 3.3 and 3.6 s, and 17 s before.

**Tests.** `TestCatchUpThatIsFasterThanTheBudgetWaitsForItsRenewals`, `TestRepeatedCatchUpNeedsNoBudgetForStoredRecords`, `TestCatchUpStopsWaitingWhenTheDiskIsFullOrTheReplicaStops`.

**Cost.** None.
