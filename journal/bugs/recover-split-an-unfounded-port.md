# `recover` split a healthy country's shard for an unfounded port

**Found by** an independent model-run test of port openings.

**Symptom.** A new port waited for one of its nodes, and its writers got receipts from the country's shard. `recover nl` had nothing to recover, but appended the port's split. The writers then got no receipt until the founding.

**Cause.** The command repeated the split of every inheriting port that had none. The nodes' own repair first requires a record of the port.

**Fix.** It skips a port that a majority reports as pending, if no replica has the genesis. A port that does not answer still gets its split, since its writers could otherwise append to both shards.

**Test.** `TestWriterKeepsItsCountrysShardWhileANodeOfItsNewPortIsDown`.

**Cost.** Up to 10 s in `recover` for each port that has no split, no answering replica with a record, and no majority.
