# A restore served an event whose erasure had succeeded

**Found by** an independent model-run test of the object store.

**Symptom.** All disks were lost just after `erase`, and the restored country served the payload.

**Cause.** A tombstone reached the store seconds after its receipt, like any record.

**Fix.** `erase`, `submit` and `Client.Erase` have a replica store the tombstone, and report if that fails within 10 s. The tombstone itself still commits without the store.

**Test.** `TestErasureWaitsUntilItsTombstoneIsStoredOrReportsThatItIsNot`. `TestHoldsResolveWhileTheStoreIsDown` now restarts its node before the outage, because the check of that earlier chunk caches a block that the test expects to be unreachable.

**Cost.** One upload in each erasure, and up to 10 s while a store hangs.
