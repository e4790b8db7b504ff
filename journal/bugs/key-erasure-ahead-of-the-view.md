# `get` packed a child again while its container was being erased

- **Found by:** an independent model-run test of clients and views.
- **Symptom:** Between the commit of a key's tombstone and its application in the view, a former child was back in the container, with an earlier holder.
- **Cause:** Replicas already returned stubs for the container's history, which the view took for events erased one by one.
- **Fix:** A read of histories fetches the later tombstones that stubs cite, and applies their erasures of whole keys.
- **Test:** `TestErasureOfContainerAheadOfViewDoesNotRepackItsContents`.
- **Cost:** One request for each such tombstone.
