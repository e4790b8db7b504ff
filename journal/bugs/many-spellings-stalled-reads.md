# Many expired spellings of one link stalled reads

- **Found by:** an independent model-run review of [the index of unlisted spellings](other-hosts-digital-link.md).
- **Symptom:** With 20,000 expired query spellings of one link, its `get` and every party's `holdings` took 47 s.
- **Cause:** Each added spelling searched the earlier ones, and sorted all of their facts again.
- **Fix:** Sets replace the searches, and the facts of a batch of rows are merged once.
- **Test:** `TestMergeOfSpellingsAllocatesInProportionToTheirNumber`.
- **Cost:** One map for each shipment with several rows. `history` still makes one search for each spelling.
