# A key with `erase` can forge a hold reference

**Found by** a model-run design review, and confirmed by an independent model-run test on real processes.

**Symptom.** A tombstone with a reference from an erased hold to an unrelated GS1 identifier made `get` show that hold on it. It lifts no hold.

**Cause.** A reference was its signer's claim. The stored key that would prove it is what the tombstone erases.

**Fix.** The writer sends that key beside the entry, like a condition. A replica admits two targets for one event only if they are the key's hash and its reference.
That needs no record, so an erasure still works while the store is down, and for a stub. Readers count a reference only beside a target that matches the event, as every release has written it.
In a shard that never was at level 1 they count none, since it has no unlisted spelling. The root keys need no proof: they sign offline, and could open any hold.

A reader cannot require the replicas' postings instead, since references exist for the holds that have none.

**Tests.** `TestForgedHoldReferencePutsNoShipmentOnHold` was the expected failure, and now tries five forms. `TestHoldReferenceCountsInNoShardWithoutUnlistedSpellings` also fails without the fix.
`TestHoldReferenceOfEachPlannerIsAcceptedAtTheLatestFeatureLevel` covers the true ones.

**Cost.** The field `hold_keys` in an append request. A program that builds such a tombstone itself must fill it. A replica groups the targets of each tombstone once. The check is no verdict, so it applies at every feature level:
an upgraded node refuses the erasure of such a hold by a program of 9733fbdfae7e, which sends no key. Exempting the lower levels for that program had left the forgery open until `upgrade finalize`.

**Still open.** In a shard from level 1, a pair that a node of an earlier release has admitted counts unchecked (`TestForgedHoldReferenceAtTheFirstFeatureLevelPutsNoShipmentOnHold`, which also asserts the refusal at level 1).
A release of the shipment lifts such a hold.

**After compaction, no node can refute such a pair.** Take two logs with an erased hold and a reference from it to one GS1 identifier. In one the hold's key was an unlisted spelling of that identifier, and in the other an unrelated key. After compaction they differ only in the stub's hashes.
An identifier has unboundedly many spellings, so no search of them can refute the reference. A missing posting cannot either: a replica that built its index after the erasure has none in either log. Ignoring such references would hide the true hold of the first log, which is worse.

**Untried.** Before compaction, an upgraded replica still has the hold's key, and could check the pair. After it, `get` could mark such a hold as unproved.
