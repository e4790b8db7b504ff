# A started view's index lacked rows whose events were all erased

- **Found by:** an independent model-run test of clients and views.
- **Symptom:** With `ReduceErased`, `FindRows` found fewer rows after a start than in a view that had followed the log.
- **Cause:** The change for a new row without a key took its key hash from the absent old row.
- **Fix:** It uses the old row only if that has a state.
- **Test:** `TestIndexOfAStartedViewListsARowWhoseEventsAreAllErased`.
- **Cost:** None.
