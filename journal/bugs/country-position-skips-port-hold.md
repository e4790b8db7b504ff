# A condition with a position of the country's shard lifted an unseen hold in the port

**Found by** an independent model-run review of the clients' fixes.

**Symptom.** `get` printed a position in `nl`, from a view that lagged in the port or before a hold on a port with slow clocks. Releases with that condition were saved, and lifted the hold.

**Cause.** If the country's event had the later log time, the node replaced the condition by the port's current position, whether or not the caller had read that.

**Fix.** A position in the country's shard holds only while the port has no event of the key.

**Test.** `TestConditionAtCountryPositionIsRefusedOncePortHasEvent`.

**Cost.** While a key has events in both shards and the country's is the latest by log time, all its conditions fail. An unconditional event in the port ends that.
