# Clients did not follow a registry that the root keys had restored

**Found by** a model-run code review, and reproduced on real processes.

**Symptom.** After `restore --topology` and `recover`, a proxy whose copy had one entry that the store lacked kept calling the former nodes.

**Cause.** The root keys endorse the restore's epoch, and the recovery that must follow appends another. A reader counted only an endorsement after the last epoch.

**Fix.** It counts one after any epoch above its own. That admits no further history: a reader could already adopt the endorsed prefix, and then take the later epoch as an ordinary continuation.
An endorsement in the reader's own epoch still does not count, so former replicas cannot use it.

**Tests.** `TestOnlyTheOpenSetOrTheRootKeysOfACopyReplaceIt`, whose vectors the TypeScript client shares, and `TestEpochOfRemovedNodesNeedsTheCurrentRootKeys`. Both required the refusal. The first has a new case for the reader's own epoch.

**Cost.** None. Readers of earlier releases still need `shard endorse`, which their error names.
