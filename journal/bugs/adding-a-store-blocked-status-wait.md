# `status --wait` did not return while a store was being added

**Found by** an independent model-run test of the runbooks.

**Symptom.** A country with a sealed segment got its first store, one node at a time. From 30 s after the first restart, `status --wait` waited for `archive_stalled`, which only the next restart ends.

**Cause.** It ignored `store_omitted`, but not its consequence: no majority can read the object back yet.

**Fix.** It also ignores the `archive_stalled` of a shard that reports `store_omitted`. `status --check` still fails.

**Test.** `TestStatusWaitsForAStalledArchiveUnlessAStoreIsBeingAdded`.

**Cost.** None.
