# `grant` printed the receipt of a suspended copy

**Found by** an independent model-run test of [suspended copies](identified-flattened-copy-stayed-usable.md).

**Symptom.** The operator granted the scanner again with the same subject and permissions. The command exited with 0 and appended nothing, and the key stayed refused.

**Cause.** `FindEqualGrants` took the copy, which is live, for the result of an interrupted call.

**Fix.** It skips a flattened copy that any replica of a majority reports as missed. Other missed grants still count, since a new grant to their key would be missed too, and each repeat would add one.

**Test.** `TestEqualGrantReplacesASuspendedCopy`. The tester's case passes.

**Cost.** One more request to a majority for a call that finds an equal grant, and the shard's state if it has a missed grant.
