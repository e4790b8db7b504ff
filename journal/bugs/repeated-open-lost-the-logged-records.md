# A repeated open of a shard got no records of the write-ahead log

**Found by** an independent model-run test of disk faults, against 0e997d59.

**Symptom.** A node with two damaged state files started on a full disk without ballast. `recover` later gave up 3,000 of 3,000 receipts, and without a restart it kept no copy in the quarantine. 5366c9d2 also keeps none.

**Cause.** The node repeats an open that fails with `ENOSPC`, but `OpenGroup` hands out the replayed records only once.

**Fix.** A failed open returns them with `ReturnRecords`, which leaves the group without an owner again.

**Test.** `TestReturnedRecordsSurviveAnEraseAndReachTheNextOwner` covers `ReturnRecords`. Only the original script, on a full ext4 image, covers its call: it loses 0 of 3,000 receipts, with and without a restart.

**Cost.** The records stay in memory until the shard opens.
