# A view waited in a port for the position of its country's receipt

**Found by** an independent model-run test of the consumers' commands, on real processes.

**Symptom.** After a port's opening, `GetShipment` and `ListHoldings` over HTTP answered `position_not_reached` for a receipt of the country's shard. `get --min-position` answered.

**Cause.** The handler waited for the position in the named shard, so that a caller can wait for its own grant, before the query assigned it to the shards that can have issued it.

**Fix.** If the view is behind the position and the caller may already read the port, the handler waits only for the port's part of it, by `custody.AssignMinPosition`.

**Test.** `TestViewServesAPortAtAReceiptOfItsCountryShard`, also with the sum of a failed condition.

**Cost.** Such a call asks the replicas for both heads twice.
