# `holdings` omitted a child that got its 33rd packing during the call

- **Found by:** an independent model-run review of the fixes of `holdings`.
- **Symptom:** `holdings` of several shards omitted a pallet whose holder came from its earliest packing.
- **Cause:** The row had evicted nothing when the candidates were listed. It then evicted that packing, and so left its container's children before those were listed.
- **Fix:** If a view has advanced, the client's next round lists the candidates again, as it does the indexed keys, at or after every position that a view has reported. That covers any change that makes a key a candidate in exchange for another list, and needs no state in a view.
- **Test:** `TestHoldingsKeepChildThatEvictsItsPackingDuringTheCall`.
- **Cost:** In each further round, one more listing of the candidates of each shard that has advanced. A new candidate can add a round.
