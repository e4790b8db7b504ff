# `recover` forked a shard during a move

**Found by.** Independent model-run tests of replication and of the operator's tools.

**Symptom.** With a move open and two of four nodes paused, `recover` succeeded. Each pair then had a leader and issued receipts for the same positions.

**Cause.** A majority of any one open replica set was enough, which left a quorum of the other set unfrozen.

**Fix.** The absent nodes must be fewer than a majority of every open set, and no quorum of any known membership, unless they are named as lost.
A frozen replica resumes only once every node has answered and none has started a generation that covers its log.

**Tests.** `TestRecoverDuringAMoveLeavesNoQuorumUnfrozen`, `TestRecoverOnARemovedReplicaLeavesNoQuorumUnfrozen` and
`TestFrozenVotersDoNotResumeBehindARecoveryOnALearner`.

**Cost.** While one of three replicas moves, `recover` needs three of the four nodes.
