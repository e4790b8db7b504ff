# One stub stopped `get` of every GS1 identifier

**Found by** an independent model-run test of the clients; it was a known issue.

**Symptom.** While the object store was down, a view that started from a snapshot with an erased row answered `not_ready` for any GS1 identifier.

**Cause.** The stub could be an unlisted spelling of that identifier, so `get` waited for its history. It did so in every shard.

**Fix.** It waits only in a shard that has existed at feature level 1. No other has admitted such a spelling.

**Test.** `TestStubStopsNoOtherGS1IdentifierWhileTheStoreIsDown`, on real processes.

**Cost.** None.

**Still open** in the older shards, where [only the evicted history has the key](view-waits-did-not-name-their-cause.md#the-waits-that-remain) (`TestShipmentsWhileTheHistoryOfAStubIsUnavailable`).
