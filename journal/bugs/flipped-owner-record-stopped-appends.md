# One flipped bit in the owner record stopped all appends

**Found by** an independent model-run test of the object store.

**Symptom.** Healthy nodes reported `history_superseded`.

**Cause.** The record had no checksum, so epoch 0 read as epoch 1.

**Fix.** Records have a checksum. A damaged one supersedes nobody, stops the archive with a problem, and is replaced by `store take-over`. The owner replaces a record without a checksum.

**Test.** `TestNoFlippedBitOfAnOwnerRecordNamesAnotherOwner`, `TestOwnerReplacesTheRecordOfAnEarlierReleaseAndAHandoverADamagedOne`. `TestRecoveryFollowsTheEpochThatOnlyTheStoreRecords` edited a record's text, and now writes a valid one.

**Cost.** Two members in the record, which 9733fbdfae7e ignores.
