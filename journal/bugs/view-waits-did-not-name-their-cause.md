# A view's waits during an outage of the object store did not name their cause

**Found by** a model's review of the known issues.

**Symptom.** A read ended with "is replaying", even "up to the tombstone of an erased event" for a kept head, or with "is reducing again". Nothing named the store.

**Cause.** The stream and the reads of histories retry by themselves, and only the log had their errors.

**Fix.** The refusal, and the `reason` of a replaying shard's status, have the error that is being retried.

**Tests.** `TestReadThatWaitsForAHistoryNamesItsFailure`, and `TestViewWithAnEvictedKeptHeadStartsWhileTheStoreIsDown`, whose expected failure is now that error.

**Cost.** None.

## The waits that remain

| Wait | The fact that it needs | Can it be fixed? |
|---|---|---|
| A start whose kept head is evicted | The consistency proof has the hashes of the subtrees that follow the old head, within its evicted segment. The view stopped before they existed, and the replicas have given them to the store. Without them, a fork and an extension look alike. | Not from the data that is reachable. Replicas would have to keep 32 bytes for each evicted entry. |
| `get` of a GS1 identifier beside a snapshot's stub | A stub has only a key hash. Whether that key is another host's link to this shipment, with a hold, is only in the key's evicted events. | Not at feature level 1. [Later levels](stub-stopped-get-of-every-gs1-identifier.md) answer, unless the shipment has such a link. |
| `get` of a shipment with an evicted event under an unlisted spelling | A posting has only a position. Whether the event is erased, and to whom it hands the shipment, is in its record; so `holdings` of any party can depend on it. | Not for an event with content. For an erased one, an index that marks its posting would do, which is a new format. |
| All reads, at a checkpoint that may expire a changed stub | Only the key's history tells whether its row ends there. | Yes, but it is not built. The row could stay pending, but its next event fixes its page, and so the snapshot's hash, by that same fact. Both pages would have to outlast a restart. |
