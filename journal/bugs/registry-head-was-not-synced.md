# A new replica of the registry did not sync its first head

**Found by** a run of `TestKilledNodeReplacesItsDamagedRegistryCopyFromItsOwnReplica` on a saturated machine.

**Symptom.** A country's only node was killed just after it had replaced another, and its copy of the registry was damaged. It then waited for good for another node, although its own replica was intact.

**Cause.** The [sync of the first head](damaged-registry-copy-blocked-start.md) did nothing if the store was clean. A head is announced before it marks the store as dirty, and the catch-up had just synced.
With a delay of 20 ms between those two steps, the test hung without the fix, and passed ten times with it.

**Fix.** `SyncHead` marks the store itself.

**Test.** `TestSyncHeadStoresAHeadThatHasNotMarkedTheStoreYet`.

**Cost.** None.
