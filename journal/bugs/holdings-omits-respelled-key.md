# `holdings` omitted a key that changed its spelling between two pages

- **Found by:** an independent model-run review of the earlier fixes.
- **Symptom:** For a party with over 100,000 keys, `holdings` omitted each shipment that was stored as a URN and got a scan under its Digital Link during the call.
- **Cause:** Candidates were paged by the spelling of their last event, so one could move from a later page to an earlier one.
- **Fix:** Every candidate is listed under its normalized key.
- **Test:** `TestPagesKeepCandidateThatGetsAnotherSpellingBetweenThem`.
- **Cost:** A candidate whose last event has an unlisted spelling is listed under that too, and read twice.
