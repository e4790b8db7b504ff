# `compact` succeeded although a replaced store kept erased content

**Found by** a model-run review of [the check for an omitted store](nodes-omitted-a-store.md).

**Symptom.** After a store's URL was replaced by another's, `erase` and `compact` exited with 0, and the former store kept the event.

**Cause.** Nothing recorded which stores a country had used. A marker in the remaining store cannot: a country may have only one, and a copy of a store has the original's markers.

**Fix.** Each node records the URL of each marked store that it may change, in `object-stores/` of its data directory. It lists a recorded store that its configuration lacks, and never changes it.
If that has records which no configured store has, `status` reports `store_replaced`, and `compact` of a shard with a tombstone fails after its other work. Objects are immutable, so the same comparison passes another URL of a configured store, and finds a copy of one.
A store that does not answer or lacks its marker counts as keeping records, since an empty mount point looks like that. Deleting the node's file is the operator's statement that it has none.

**Tests.** `TestCompactNamesAReplacedStoreUntilItIsEmpty`, `TestCompactTellsAnotherURLOfTheOnlyStoreFromACopyOfIt`.

**Cost.** One file for each store, and one more step on each node to retire a store. Until then the node lists the former store in each `compact` and every quarter of the deadline.
A node knows only the stores that it has run with since this version.

**Not fixable: a store that was replaced under an earlier release.** Those releases stored a URL only in `node.json`, which the operator has changed. A node whose store was replaced by a copy then has the same disk, configuration and objects as one
that has always used the copy, so no check can tell them apart, or find the former URL (`TestCompactNamesAStoreThatWasReplacedBeforeNodesRecordedTheirStores`).
