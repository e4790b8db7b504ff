# The history of a port refused a receipt from the country's shard

**Found by** an independent model-run test of the clients.

**Symptom.** `history NLAMS KEY --min-position N` failed with `position_not_reached` if N was from before the port had a shard. `get` answered.

**Cause.** `history` applied N to the port alone.

**Fix.** It assigns N to the shards as `get` does.

**Test.** `TestMinPositionOfPortCoversReceiptFromCountryShard`.

**Cost.** Up to two more confirmed heads for such a call.
