# An erased spelling's stub needs the object store

- **Found by:** an independent model-run review of [the index of unlisted spellings](other-hosts-digital-link.md).
- **Symptom:** A shipment's event under another host's link was erased and then evicted. With the store down, the shipment's next event failed its `get` and stalled every party's `holdings`. 174df3d answers both.
- **Cause:** The posting outlives the erasure, and only the evicted record shows that it is a stub.
- **Not fixed:** Skipping an unreadable record, or the search, would lose the hand-overs of a spelling that is not erased. Removing the posting when a replica compacts the event would end this failure, but conditions and `get` of an erased hold need that posting, so they would then answer wrongly. A posting would have to record the erasure, which is a new index format. That fix is possible, and untried.
- **Test:** `TestHoldsResolveWhileTheStoreIsDown` has the expected failure.
