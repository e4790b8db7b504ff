# `holdings` of several shards omitted a key that returned to a shard during the call

- **Found by:** an independent model-run test of clients and views.
- **Symptom:** A key's hand-over was in an expired row of one shard, and its row in another. With concurrent scans in the first, 15 of 20 answers lacked such keys.
- **Cause:** The command skips the search of a shard's history for the keys that its view has in memory. That list came from a later position than the candidates, so a new row was neither a candidate nor searched.
- **Fix:** The list omits rows and packings after the candidates' position. It names the parents of packings that were withdrawn since, whose rows the command reads.
- **Test:** `TestIndexedKeysAreThoseAtMinPosition`.
- **Cost:** `ListIndexedKeysResponse` has one more field.
