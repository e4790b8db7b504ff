# A start deleted the last copy of the registry (partly open)

**Found by** an independent model-run test of recoveries.

**Symptom.** The registry's disks were lost, and the only node with a later copy had one damaged byte in it. Its start deleted the copy. `recover` from a backup exited with 0, and gave up a port on that node without naming it.

**Cause.** A damaged copy was treated as a cache. Only the object store's shards were compared with the recovered registry.

**Fix.** The node moves a damaged copy to the quarantine. A recovery of the registry from heads refuses while an answering node stores a shard that it does not list, until its position is named.

A recovery of the registry also reads such copies, on every node that answers. A node stores only records under a majority-signed head, so they are committed even if the damage has destroyed that head.
The holder returns the intact frames that lead from the recovery's last chain hash to one that it has stored, and the recovering node verifies their entries. If the copy has further records, the loss must be named.

A registry that resumed on a node to which it had moved, with no head left, got none: the empty peers fetched only from the nodes of the genesis, and a head had only the signatures of the first majority of those.
They now fetch from their leader too. If the node's copy rejects the head, it takes the signatures of all of them, which include a majority of the later set if one replica has moved.

The copy was at first used only up to any move of the registry, since the recovered one gets no head if a common node is gone. `canSignHeadOf` now checks that: it continues while the live replicas are a majority of each later set.

**Tests.** `TestRecoverKeepsTheRecordsOfADamagedRegistryCopyAfterAMoveOfTheRegistry`, `TestRecoverKeepsAPortThatOnlyADamagedRegistryCopyLists`, `TestRecoverUsesAReplicaWhoseMoveOnlyADamagedRegistryCopyLists`, `TestRecoverNamesAPortWhoseRecordIsDamagedInTheLastRegistryCopy`,
`TestRegistryResumesFromAMovedReplicaWhoseCopyIsDamaged` and `TestCollectAllSignaturesAddsThoseThatFollowTheMajority`.

**Still open.** A node takes part only in replica sets that a signed head shows, and only the new set can sign one. So a damaged copy is used only up to a move of the registry's majority
(`TestRecoverKeepsTheRecordsOfADamagedRegistryCopyAfterAMoveOfItsMajority`), and a registry whose majority has moved gets no head if every state file is damaged (`TestRegistryResumesAfterAMoveOfItsMajorityWithoutASignedHead`).
Both are expected failures. Continuing through such a move would leave the recovered registry without a head, as the second test shows. A fix needs nodes that adopt an unsigned placement on an operator's word.
Without a signed head, only nodes that share a shard of the genesis connect, so another running node must be named as lost (`TestRegistryResumesFromAMovedReplicaThatSharesNoFirstShardWithARunningNode`, an expected failure).

**Cost.** One directory in the quarantine for each damaged copy, the peers' call `FetchDamagedRegistry`, and one field of a node's status.
