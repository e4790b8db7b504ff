# Refusals used up an outbox's reserve

**Found by** an independent model-run test of writers, on 9733fbdfae7e.

**Symptom.** On a full disk, an upload stopped for good after about 1,900 refusals, and the valid entries behind them stayed queued.

**Cause.** A refusal adds a code, a message and a mark for each key. The reserve covered one transaction, and no lasting growth.

**Fix.** `Enqueue` also reserves 256 bytes for each queued entry, and the space of a mark for each of its further keys. Once the reserve is in use, a stored refusal keeps its code, last position and events, but not its message. `Upload` still reports that to its callback.

**Test.** `TestRefusalsOnAFullDiskDoNotStopTheUpload`, `TestRefusalsOfManyKeysOnAFullDiskDoNotStopTheUpload`, `TestRefusalsOfManyKeysFitASmallDisk`.

**Cost.** 256 bytes of disk for each entry at the queue's greatest length, and 120 to 240 bytes for each further key. A mark at first had the entry's ID too, so 8 MiB did not hold 100 entries with 100 keys and IDs of 200 bytes. It [now has two orders](../decisions/outbox-order.md).

**Limit.** A queue that an earlier release wrote lacks this reserve, and can still need free space: `TestQueueWithoutARefusalReserveIsUploadedOnAFullDisk`.
