# Reads of live rows needed the object store

- **Found by:** an independent model-run test of the clients.
- **Symptom:** With the store down, `get` failed for a GS1 key with a hold and for a nested key, and `holdings` failed for every party. Nothing was erased or had expired.
- **Cause:** `ResolveHold` read the key's whole history. The search for expired rows read the first records of the live rows for their timestamps, and otherwise searched all keys up to the highest bound, which selected live rows' events.
- **Fix:** `ResolveHold` starts at the hold, and reads no record if no other spelling has a later one and no port can release it. Each search for expired rows ends before its keys' live rows. Checkpoints, which stay local, show which keys can share a search.
- **Test:** `TestHoldsResolveWhileTheStoreIsDown` and `TestCompleteRowsReadsOnlyKeysWithExpiredRows`.
- **Cost:** Up to eight searches for a few keys, or one for each day on which a batch's rows started, in place of two.
- **Remaining need:** A key's expired rows are read from its history. So are its events from a hold on, if another spelling or a later port may have released that.
