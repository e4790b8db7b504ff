# `holdings` mixes the positions of several shards

- **Found by:** an independent model-run review of the changes to `get`.
- **Symptom:** `holdings 'nl/*'` listed a parcel that was unpacked in one port before its container was handed over in another.
- **Cause:** `ListHoldings` pins each shard at its first answer, and does not validate those positions against each other.
- **Fix:** None was attempted.
- **Test:** None.
- **Cost:** None.
