# One erased hold makes every query of a GS1 identifier need a majority

**Found by** a model's review of the custody view; it was a known issue.

**Symptom.** While a shard had an open hold whose key was erased, and no majority, `get` of any GS1 identifier failed.

**Cause.** That key could be an unlisted spelling of the identifier, which only the replicas can tell. The view asked them in every shard.

**Fix.** It asks only in a shard that existed at feature level 1. The registry shows that, and no other shard has admitted such a spelling.

**Test.** `TestErasedHoldMakesNoQueryNeedAMajority`.

**Cost.** None.

**Still open** in the older shards (`TestErasedHoldMakesNoQueryNeedAMajorityInAShardFromTheFirstFeatureLevel`). A view has only the stub, and an answer from a minority's postings could omit the hold.
