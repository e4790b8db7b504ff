# A changed allowlist never reached a shard that was cut off from the registry

**Found by** an independent model-run test of readers, on 9733fbdfae7e. c66c6c60ddc0 has it too.

**Symptom.** `network set` exited with 0, and the shard served new events to the excluded network for as long as the partition lasted. `node remove` had the same gap.

**Cause.** `max_staleness` bounded only the data shard. The copy of the registry could have any age, and the commands waited for no node.

**Fix.** A bound on the copy's age would stop every shard without the registry's majority, so the shard's own majority carries the change.
`network set` and `network clear` fail, and name the nodes, unless a majority of every shard's replicas has applied the entry. A node reports a hash of its allowlist and removals
with its positions, and that report confirms only a replica, relay or view with the same hash. The two majorities intersect, so a server with an older allowlist stops within `max_staleness`.
Reads by nodes have no staleness limit, so `node remove` and `node replace` need every replica. A repeat of either finds the removal in the registry, and only waits again.

At feature level 1, a lost node that resumed also used its abandoned allowlist for a second, between meeting the other history and withholding its own. It now refuses readers while it examines that history.
It also [waits for its first poll](resumed-node-used-an-abandoned-allowlist.md).

**Tests.** `TestAllowlistAndRemovalFailUntilTheShardsReplicasApplyThem`, and the cases with other restrictions in `TestOnlyAFreshMajorityAtAReachedPositionConfirms`.
`TestAllowlistIsUnknownUntilAnotherHistoryOfTheRegistryIsExamined` shows the refusal.
`TestRecoverDoesNotWaitForARemovedNode` removes its node beside a stopped one, so it now calls the command's steps without the wait.

**Cost.** One field in `GetPositions`; servers of 9733fbdfae7e neither send nor check it. The removal of one of two dead nodes exits with 1 until the other is replaced too.
A node that meets an unordered history of the registry refuses readers for about a second.
