# One stub stopped `get` of every GS1 identifier

**Found by** an independent model-run test of the clients; it was a known issue.

**Symptom.** While the object store was down, a view that started from a snapshot with an erased row answered `not_ready` for any GS1 identifier.

**Cause.** The stub could be an unlisted spelling of that identifier, so `get` waited for its history. It did so in every shard.

**Fix.** It waits only in a shard that has existed at feature level 1. No other has admitted such a spelling.

**Test.** `TestStubStopsNoOtherGS1IdentifierWhileTheStoreIsDown`, on real processes.

**Cost.** None.

## Upgraded shards

From feature level 2 the replicas' postings of unlisted spellings are complete, and `get` already relies on them for expired rows. So in an older shard it asks a majority whether the identifier has a posting or a hold reference.
If not, it waits only for a stub under a listed spelling. If the search fails, it waits as before.

**Test.** `TestStubInAnUpgradedShardStopsOnlyItsOwnGS1Identifier`.

**Cost.** Two searches for each such `get`, while the view has a stub.

**Still open** at feature level 1, where a replica answers before its scan of the stored spellings has ended, and for an identifier that has an unlisted spelling (`TestShipmentsWhileTheHistoryOfAStubIsUnavailable`).
