# Commands disagreed about another host's Digital Link

- **Found by:** an independent model-run test of clients and views.
- **Symptom:** `get` merged events that a library had stored under such a link, but `erase --key` left them, `history` omitted them, and `get` lost their hold once all were erased singly.
- **Cause:** Hosts cannot be enumerated, and the log indexes only hashes of keys. Only a view knows the spelling, while the row has a key.
- **Fix:** `erase` and `history` ask a view for the stored spellings. They warn if none answers or, as a model-run review found missing, none is configured.
- **Still open:** Nothing proves that a list of spellings is complete, and an expired row is missing from it. Once every event of the link is erased, the log has only its hash,
  so no view that replays it can tell which shipment the hold is on. `get` of the stored link still shows it.
- **Test:** `TestEventsUnderAnotherHostsDigitalLink`, `TestErasureOfAnotherHostsDigitalLinkWithoutViews`.
- **Cost:** Erasing GS1 identifiers, or reading a history, takes a request to a view for each 256, or one timeout and a warning if no view answers.
