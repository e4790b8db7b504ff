# `holdings` is not ready after an erasure while the object store is down

- **Found by:** an independent model-run test of the object store.
- **Symptom:** After the erasure of one event of a key with evicted history, `holdings` of every party answers `not_ready` until the store returns.
- **Cause:** The view must reduce the key's remaining events again, and cannot read them.
- **Not fixed:** In general the view cannot know the answer. `TestEqualRowsHaveDifferentHoldersAfterOneErasure` has two logs with equal rows whose holdings differ after the same erasure.
  If the row has an error declaration, it may go to any party. For a row without one, a party that it never named could get an answer; that case was not attempted.
- **Test:** `TestHoldingsAnswerWhileHistoryOfErasedEventIsUnavailable`, which is expected to fail.
