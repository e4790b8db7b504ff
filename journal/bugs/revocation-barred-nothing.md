# A revocation barred nothing, or a reinstatement did not hold

**Found by** independent model-run tests of authority, of recorded suspicions and of the core, on 9733fbdfae7e.

The client, the tracker and `status` each inferred whether a key was barred. `State.GetCoverage` now decides that for verdicts, admission, `status` and the answer to clients.
[The decision](../decisions/converging-revocations.md#shards-that-cannot-accept-a-revocation) has the design.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| A second `revoke` printed old receipts, and a broker granted the key again. | The client saw only reinstatements by the signer and its ancestors. | An earlier revocation suffices only if nobody has lifted it. | `TestSecondRevocationBarsAKeyThatABrokerReinstated` |
| The same for a key known only to the registry. | The client excluded the registry. | It no longer does. | `TestRevocationAndReinstatementReachTheRegistry` |
| The same while a replica refilled its history. | That replica denied that the key had held a grant, and the client took any one answer. | Such a replica answers yes, and one yes suffices. | `TestReplicaWithoutHistoryDoesNotDenyThatAKeyHeldAGrant` |
| A new shard granted a key that the operator had revoked before its own rotation. | The shard cannot accept the entry of a key that it never knew. | Nodes exchange the signer's subject paths, and refuse the grant at admission. | `TestNewShardBarsAKeyThatTheOperatorRevokedBeforeItsRotation` |
| The new grants of a key that had revoked itself ended at once. `grant nl/_registry --reinstate` failed once. | The shard lacked the revocation, so nothing was reinstated. | Nodes list those revocations, and the client submits each or a substitute. | `TestKeyThatRevokedItselfIsBarredAndReinstatedInAShardWithoutItsGrant`, and the registry's test |
| `shard create --grants-from` silently dropped a reinstated key. | The new shard got only the revocation, and the copy ignored `key_revoked`. | The copy repeats the source's reinstatement, and reports any other refusal. | `TestNewShardGetsTheGrantOfAReinstatedKey` |
| A reinstated operator lost the shard that it created. | The root keys' revocation ended grant 1 before any reinstatement was possible. | The registry refuses that creator until it has rotated its key. | `TestReinstatedOperatorCreatesAShardOnlyWithANewKey` |
| Any broker could make `revoke` fail by a grant to the pending key. | Nodes listed pending copies that can no longer be activated. | They omit those under an issuer for which the key is barred. | `TestBarredPendingCopyDoesNotFailARevocation` |
| With one node of c66c6c60ddc0 and one upgraded, `revoke` got `no_quorum`. | The client compared a description that only one of them gives. | It compares none at feature level 1. | `TestRevocationAtLevelOneNeedsNoDescriptionFromAMajority` |

`TestAdmissionAndStatusMatchTheModelOfRevocations` checks admission, forwarding and `status` against a model over random grants, rotations, revocations, reinstatements, expiries, checkpoints, outages and new shards.

**Cost.** Three protocol fields, which 9733fbdfae7e ignores, and no change of a verdict. `revoke 'nl/*'` also sends its entry to the shards that did not need it.
A reinstatement applies to the shards that it names, so a later shard needs `--reinstate` again unless it inherits or copies the grant.

A rotation bars nothing, so [it needed another fix](strangers-pending-copy-failed-a-rotation.md) for a stranger's pending copy.
