# `status` passed while the store's objects could not be read

- **Symptom:** After a lifecycle rule archived the objects, `history` and `audit` failed with `InvalidObjectState`, but `status --check` passed.
- **Cause:** Only the archiver's errors became problems, and for a settled segment it only compares listings. A reader's error went only to that reader.
- **Fix:** The one function that reads objects records each segment's last failed request. The replica repeats it, and reports `object_unreadable` while it fails.
  Two one-byte probes in each listing interval find such a store without a reader.
- **Rejected:** Invalidating the object's reference, as the scrub does. Each transient error would then cost a read of the whole object, and fail `compact`.
  A flag for the last read's result: a readable object would clear it, and a repair would not.
- **Tests:** `TestStatusReportsAListedObjectThatCannotBeRead`, `TestFailedObjectReadIsReportedWhileItsRetryFails`.
- **Limit:** The failed requests are kept in memory. After a restart, one unreadable object among many is found by its next read, a probe or the scrub.
