# An outbox appended events twice across a rotation away and back

**Found by** a model that read the code. A test with a delayed request then reproduced it.

**Symptom.** An upload went unanswered, and its grant was rotated. The next upload saved the events under another key or grant. After a rotation back, the delayed request saved them again.

**Cause.** The outbox took `wrong_key` as final, and signed again on another stream. The old sequence number stayed free.

**Fix.** The grant's new key first uses up that sequence number with an entry without events, in another session. No other key can, so its upload fails with `wrong_key` until the grant ends or returns.

**Tests.** `client/outbox_rotation_test.go`.

**Cost.** One entry for each such rotation. With any other key, the queue waits although that key may have a usable grant.

A rotation of the root keys reverses `threshold_not_met` in the same way. The Writer reported such an entry as refused, and now reports it as unknown
(`TestEntryDelayedAcrossARaisedRootThresholdIsNotReportedAsRefused`).
