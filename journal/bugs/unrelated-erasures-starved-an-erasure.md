# Unrelated erasures made the erasure of a packing fail

**Found by** independent model-run tests of custody and of erasures, on real processes. e60ed022 caused it, and no release has it.

**Symptoms.** In a shard without any hold, the erasure of 1,000 packings failed 32 times beside one loop of `erase --key`. So did that of one unpacking beside an erasure of 500,000 keys.

**Cause.** The condition [watched all tombstones even without a hold](erased-unpackings-revived-a-held-container.md), and each attempt's check took longer than the gap between two of them.

**Fix.** If no present or former container of the key has a hold, no erasure can change one before such a container gets an event. So after a failure the next condition watches those containers instead of tombstones.
After that one fails, it watches tombstones again, so a busy former container alone blocks nothing either.
A condition that watches tombstones also moves to the head after its check, if no record since then names a key that the check has read. That helps beside a hold, and in `AppendTombstones`. Alone it passed the first case, but it leaves a window of a few round trips.

**Tests.** `TestUnrelatedErasureBeforeEachTombstoneFailsNoErasureWithoutAHold` and `TestUnrelatedErasureDuringEachCheckFailsNoErasure` failed without it.
`TestConditionThatWatchesContainersFailsOnTheirHold`, `TestRelatedErasureDuringACheckIsNotSkipped` and `TestBusyFormerContainerFailsNoErasureThatAnUnrelatedOneHasDelayed` guard the limits.

**Cost.** A second attempt reads the former containers. Each such condition costs one more request for the head.

**Still open.** Beside a hold, as in 5366c9d2, another's bulk erasure fails every attempt until it ends (`TestUnrelatedErasureBeforeEachTombstoneFailsNoErasureBesideAHold`).
So it does with a busy former container, or for `PlanEventErasure`, which keeps no state between attempts. A condition on the tombstones of single keys would need a new feature level.
