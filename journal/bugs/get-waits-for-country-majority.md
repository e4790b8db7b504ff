# `get` of a port waited a whole timeout for its country's majority

- **Found by:** an independent model-run test of 86b8b16, which caused it.
- **Symptom:** With two of three nodes down, `get --timeout 20s` answered after 32 s.
- **Cause:** The lookup of erased events for `if_last_position` waited for a confirmed head of the country's shard, and its error was then discarded.
- **Fix:** `get` omits the lookup unless a majority confirms that shard's head within 3 s. The same case takes 15 s, against 6 s in 174df3d.
- **Test:** `TestGetConditionDoesNotWaitForThePredecessorsMajority`.
- **Cost:** One more head. Without the lookup the condition can be too low, and is then refused with the actual sum.
