# A port's condition timed out after many erasures of its key

- **Found by:** an independent model-run review of 04c771e, which caused it.
- **Symptom:** With one node paused, a true condition timed out if its key's history ended in 100 tombstones.
- **Cause:** The node fetched a confirmed head and a majority's list for each tombstone.
- **Fix:** It fetches the tombstones for ranges of the key's positions that grow 16-fold.
- **Test:** `TestFindLastEventNeedsNoRequestForEachTombstone`.
- **Cost:** None.
