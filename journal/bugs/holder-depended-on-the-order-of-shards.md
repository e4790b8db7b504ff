# The holder depended on the order of a query's shards

**Symptom.** With the seed 4082, `TestHoldingsOfJoinedShardsMatchTheirHistories` found a key that the index of three shards listed for one party, while `get` named another.

**Cause.** Two hand-overs in different shards had the same event time, log time and address. The merge kept the order in which the rows arrived, which was the caller's order of shards for `get`, and the sorted one for the index. Real logs would have to agree to the microsecond.

**Fix.** `Merger.LoadKeys` adds rows in the order of their shards' names. `TestHandOversWithEqualOrdersGiveOneHolderInAnyOrderOfShards` fails without it.
