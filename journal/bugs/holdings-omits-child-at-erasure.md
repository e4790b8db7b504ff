# `holdings` omitted a child while one of its events was erased

- **Found by:** an independent model-run test of the clients.
- **Symptom:** `holdings` of several shards omitted a child whose packing was in an expired row, if an unrelated event of it was erased during the call.
- **Cause:** A tombstone removes the key's links from the history index until the next refresh, and a read of children did not notice that.
- **Fix:** That read subscribes to the keys that lose their links, from before its refresh on, and takes their links from their histories.
- **Test:** `TestChildKeysKeepAChildWhoseEventsAreErasedDuringEveryRefresh`.
- **Cost:** One more read of the history of each such key.
