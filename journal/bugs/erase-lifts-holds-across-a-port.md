# `erase` lifts a customs hold that nobody named

**Found by** independent model-run tests of custody answers, of long-running consumers and of upgrades.

**Symptom.** Without `--remove-hold`, `erase` or `submit` exited with 0 and a shipment lost its container's hold:

- the packing was in the country's shard, and the error declaration of an unpacking or emptying in the port;
- the container's key was erased in the port with `--port-only`, while its hold was in the country's shard;
- a packing from a fast clock was delivered again after a repacking;
- `submit` did not search a named shard that got no tombstone;
- the hold was opened during a bulk erasure, in another shard or before feature level 2.

**Cause.** The client followed packings with its own copy of the custody rules, one shard at a time, because `custody` imports `client`.
Each difference from the view was a lifted hold. A tombstone's condition covers only its own shard, and nothing covered the others.

**Fix.** The rules moved to `internal/custody/rules`, and the copy is deleted. `ErasureComparison` reduces each history with and without the targets, and
resolves both with the view's resolver: for each covered shard with its predecessor, for all together, and for the case that only one shard saves its tombstones.
Releases in other rows go through the view's `ResolveHold`. Erasing in a country's shard now also covers the ports that it precedes.
The comparison also showed the opposite change, which is now refused too: erasing an unpacking put a shipment under its former container's hold.

No history lists a container's contents. So the check compares what the resolver reads of a parent, and refuses a change of that while the parent has a hold.

A tombstone with keys that no condition covers is checked just before it is sent, and again after its receipt. One erasure keeps its histories and ignores its own tombstones in them.
A fresh check would refuse the second shard's tombstone, since the first can revive a link for a moment.

**Tests.** `TestNoAcceptedErasureChangesAHoldThatIsNotNamed` compares the check with `get` on random histories across a port's opening.
`TestErasureIsRefusedForAHoldThatDependsOnBothSidesOfAPortsOpening`, `TestTombstoneIsRefusedForALaterHoldThatNoConditionCovers`, `TestSubmitCoversTheHoldsInEveryNamedShard`
and `TestSubmitReportsAConcurrentHoldAtTheFirstFeatureLevel` have the single cases.

In one run of that property test with another seed and 2,500 histories, none of 6,585 accepted erasures changed a hold, and 1,537 of 1,737 refused ones did.

**Cost.** For a key with a hold or a packing, the check reads every spelling in each covered shard, so it needs `read` and a majority in all of them.
Tombstones that no condition covers are not pipelined, and take two more searches each; before feature level 2 that is every tombstone of whole keys.
The check refuses some erasures of containers that change nothing: 6 of the property test's 50 refusals. It still cannot prevent a hold in another shard
between its last check and the commit, and only reports it. Before feature level 2 it cannot see a packing that arrives in that interval, since the tombstone erases it.
