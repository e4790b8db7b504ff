# Refusals used up an outbox's reserve

**Found by** an independent model-run test of writers, on 9733fbdfae7e.

**Symptom.** On a full disk, an upload stopped for good after about 1,900 refusals, and the valid entries behind them stayed queued.

**Cause.** A refusal adds a code, a message and a mark for each key. The reserve covered one transaction, and no lasting growth.

**Fix.** `Enqueue` also reserves 256 bytes for each queued entry. Once the reserve is in use, a stored refusal keeps its code, last position and events, but not its message. `Upload` still reports that to its callback.

**Test.** `TestRefusalsOnAFullDiskDoNotStopTheUpload`.

**Cost.** 256 bytes of disk for each entry at the queue's greatest length. The format is unchanged: earlier releases release the whole bucket.

**Limit.** The size suits entries with one or two keys and IDs of usual length. Thousands of refused entries with many keys each can still need free space, as can a queue that an earlier release wrote.
