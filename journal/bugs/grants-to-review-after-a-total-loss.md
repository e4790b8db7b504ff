# `grants_to_review` was stale after a total loss

- **Found by:** an independent model-run review of the changes to `recover`.
- **Symptom:** After a recovery at position 0, the list was the abandoned history's, and omitted a revoked administrator whose key appended again.
- **Cause:** `recover` listed the grants before the resumed replica had applied its log, and kept the earlier list if the new one was empty, as it is before the genesis.
- **Fix:** The node answers that listing once it has applied the genesis and the log that it resumed. If that takes over a minute, or an earlier release answers at position 0, `recover` says that the list may be incomplete.
- **Test:** `TestRecoverAtPositionZeroListsTheGrantsOfTheGenesis`.
- **Cost:** `recover` waits for that. `ListLiveGrantsRequest` has the new field `wait_until_resumed`.
