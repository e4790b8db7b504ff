# A view did not start while the history of a snapshot's stub was unavailable

- **Found by:** an independent model-run test of the clients.
- **Symptom:** One event of a key with evicted history was erased after the latest snapshot. While the object store was down, no view of the shard became ready.
- **Cause:** The snapshot's row is then a stub. The tail rebuilt stubs itself: at the tombstone, and at the key's next event, whose retention depends on the state.
- **Fix:** A stub is hidden and rebuilt in the background like any other row. An event gives it a lower bound for its expiry, from the new `Definition.MinRetention`. The index lacks a stub's key, so `GetKeyIndex` waits for stubs; the new `GetPartialIndex` does not.
- **Test:** `TestViewServesOtherKeysWhileTheHistoryOfAStubIsUnavailable` and `TestShipmentsWhileTheHistoryOfAStubIsUnavailable`.
- **Cost:** A view reports that it is ready before its stubs are rebuilt, so the reads that depend on them wait instead.
- **Open:** `get` of a GS1 identifier waits for every stub. A stub has only a key hash, and may be another host's Digital Link with that shipment's hold; the second test shows such a hold and has the expected failure. The nodes' index of those spellings is incomplete, so it cannot rule that out.
  The tail also waits at a checkpoint that follows the stub's latest event by `MinRetention`, if that event followed the snapshot: only the history tells whether the row expires there. `TestViewStartsWhileTheHistoryOfAStubThatMayHaveExpiredIsUnavailable` is that expected failure. Tracking both outcomes is untried.
