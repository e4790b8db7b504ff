# `holdings` mixed the positions of several shards

- **Found by:** an independent model-run review of the changes to `get`.
- **Symptom:** `holdings 'nl/*'` listed a parcel that was unpacked in one port before its container was handed over in another. It could also omit a key that the party held throughout.
- **Cause:** `ListHoldings` pinned each shard at its first answer, and did not validate those positions against each other.
- **Fix:** It fetches all heads before and after it pins the positions. If an answer combines a change from between them with a row that lacks such a change of another shard, it starts again.
  Scans and unrelated keys do not count, and no clock is compared.
  A model-run review showed that the first version also counted hand-overs of containers that a key had left, so calls took up to 11 s or failed. A change now counts only up to the end of its link.
- **Test:** `TestHoldingsCombineOnlyRowsThatWereCurrentTogether`. On real processes with 10,000 held keys, 7 of 36 answers were wrong before the fix, and 0 of 35 after it.
- **Cost:** One or two more rounds of heads, of 3 s each while a shard has no majority. With 36 such unpackings and hand-overs a second, the median call took 0.47 s in place of 0.29 s.
  With about twice that rate it took 2.0 s in place of 0.8 s, and 1 of 6 calls answered `not_ready`.
