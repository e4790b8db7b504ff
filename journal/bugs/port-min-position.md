# `get --min-position` of a port omitted the caller's write

**Found by** an independent model-run check of clients' recorded requests.

**Symptom.** A writer that started before its port had a shard got a receipt from the country's. `get` with that position showed no hold.

**Cause.** The command applied the position only to the port's shard.

**Fix.** It applies to each of the two shards whose confirmed head has reached it.

**Tests.** `TestMinPositionOfPortCoversReceiptFromCountryShard`.

**Cost.** Such a read needs a majority of the country's shard, and up to two more requests.
