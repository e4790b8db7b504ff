# An outbox could not release a large reserve

**Found by** a model's test of refusals with many keys.

**Symptom.** On a full disk, the upload of 20,000 queued entries failed with `no space left on device`.

**Cause.** One transaction deleted the whole reserve. It has to write the list of the freed pages, which for more than about 2 MiB needs several consecutive pages that were free before.

**Fix.** The part for refusals has its own bucket, and is deleted after the fixed part, which grows to hold that list.

**Test.** `TestLongQueueIsUploadedOnAFullDisk`.

**Cost.** One bucket, and at most 5 bytes for each queued entry.

**Open.** With the reserve for its keys, a queue that fitted 8 MiB no longer does, and `Enqueue` refuses it. `TestRefusalsOfManyKeysFitASmallDisk` is the expected failure.
