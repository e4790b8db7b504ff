# A former leader caught up more slowly than the load

**Found by.** One run of [the promise check](../reviews/promise-check.md) on separate machines.

**Symptom.** Once its disk was fast again, it applied about 6,700 entries a second, and caught up only 11 s after the load had ended.

**Cause.** Unknown. It [did not recur on one machine](../decisions/leader-disk.md#on-the-final-code).

**Fix.** None. Whether the [repeated appends](repeated-appends-after-a-partition.md) contributed is not known.

**Test.** `internal/server/replica.TestFormerLeaderCatchesUpUnderLoadOnceItsDiskRecovers` has the same steps on an unlimited network. It passed
without any change, so it does not show the fault.

**Cost.** None.
