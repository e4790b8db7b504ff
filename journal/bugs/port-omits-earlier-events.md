# A port's reads omitted its events in the country's shard

**Found by** an independent model-run test of the custody view.

**Symptom.** A hold for NLAMS was saved in `nl`. Once the port had a shard, `get` showed none, and `erase` left its content.

**Cause.** The commands resolved a port to one shard.

**Fix.** They add the shard that took its earlier events, and [merge the rows](../decisions/merged-shipments.md).

**Tests.** `shipments.txtar`, `TestCompactOfAPortCoversItsEventsInTheCountrysShard`.

**Cost.** Such a command needs permission in both shards.
