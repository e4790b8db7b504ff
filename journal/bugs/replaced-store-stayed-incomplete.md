# A new or replaced store stayed incomplete while `status` passed

**Found by** an independent model-run test of the object store.

**Symptom.** The store lacked the registry, the local segments or everything under `derived/`, for 5 minutes to a week, and restored nothing.

**Cause.** Idle replicas did not notice the replacement. A start was written from references that a lost store had verified. `compact` skipped the registry and did not fill an empty tail. Derived objects were checked in either store.

**Fix.** Each node reads each store's owner record every 2 s, and its replicas list the store again when that changes. A start follows a listing of its own store. `status` reports missing segments as `archive_behind`. `compact` stores the tail, and with a wildcard the registry. The listing and the scrub copy derived objects, whose names authenticate them.

**Test.** `TestReplacedStoreOfAnIdleCountryIsFilled`, `TestReplacedStoreGetsNoStartBeforeItsSegment`, `TestSecondStoreGetsAndKeepsTheDerivedObjects`, and the model `TestEachStoreAloneRestoresTheShardWhileTheStatusPasses`.

**Cost.** Two more requests to each store from each node in 2 s, one listing for each start, and the call `StoreRecords`. `compact 'nl/*'` needs one reachable replica of the registry.
