# A port saves a suspended copy's events until it has compared

**Found by** an independent model-run test of [suspended copies](identified-flattened-copy-stayed-usable.md).

**Symptom.** A key whose copy is suspended in the country's shard kept appending during `shard create`. The port saved 13 of 152 and 9 of 164 appends.

**Cause.** A suspension is in one replica's memory. A new replica starts without any, and compares only once its port is open. By reading, the same holds after a move or a catch-up.

**Fix.** Each node lists an 8-byte fingerprint of every copy that its replicas suspend with its revocations. Its peers poll those all the time, and a node that starts reads them before it takes entries.
While a replica has an uncompared revocation, it answers `not_ready` to an entry under a listed copy or its descendants. The fingerprint covers the holder, the subject and the issuing shard, so a port recognizes an inherited copy.
The replica's own comparison ends that, so a peer's word never decides for good, and no other copy waits.

| Option, not built | Why not |
|---|---|
| Hold all copies until the first comparison | That needs every shard from feature level 1, so an unrelated outage would stop valid keys. |
| Hold them for a fixed time | The comparison reads those shards one after another, so no short time covers it. |
| The port asks the country's replicas before it opens | It covers no restart or move. |

**Tests.** `TestNewPortTakesNoEventOfACopyThatItsCountryHasSuspended` on real processes, `TestOpeningPortSuspendsTheCopyThatItsCountryHasSuspended`, `TestReplicaRefusesACopyThatAPeerSuspendsOnlyUntilItsOwnComparison`.

**Cost.** Two fields in `ListRevocations`. The list is sent when it changes, and with every poll of a node of an earlier release. A faulty node can make a valid flattened copy wait while a comparison is pending.

**Still open.** The lists are in memory and take up to 5 s to spread, so a replica takes the copy's entries if every node that had suspended it has restarted. `TestNodesThatHaveAllRestartedRefuseTheCopyThatTheySuspended` is the expected failure.
The copy also reads until the replica's own comparison, because `permission_denied` is final and should not rest on one peer.
