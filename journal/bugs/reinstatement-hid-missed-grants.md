# A reinstatement hid the grants that a revocation had missed

**Found by** an independent model-run test of the [fix for substitutes](reinstatement-ended-live-grants.md), on real processes. No release has it.

**Symptom.** A broker's revocation missed a shard, and `status` said so. After `grant --reinstate --allow read`, `status --wait` passed, while the broker's old grant and its descendant still appended there.

**Cause.** A reinstatement covers every grant below its signer, also one from before it.

**Fix.** Nodes refuse a reinstatement while a grant that the revocation missed is live below its signer. No verdict depends on this.

A first fix compared the positions of the grant and the substitute. Two further tests showed that it reported valid copies and rotations, and missed ports, recorded revocations and copies of the missed grant.

A further test found that [a copy revived such a grant](copy-revived-a-missed-grant.md), and that [a refusal lifted the other shards' bars](refused-reinstatement-lifted-other-bars.md).

**Tests.** `TestReinstatementIsRefusedWhileAMissedGrantIsLive`, `TestStatusAcceptsTheCopiedGrantOfAReinstatedKey` and `TestAdmissionAndStatusMatchTheModelOfRevocations`.

**Cost.** The missed grant must be revoked first. One from a reinstatement before the upgrade looks the same, so it must be replaced too. Each reinstatement scans the node's revocations once.
That a revocation can miss a grant is still a known issue, as is a node that has not yet heard of the revocation.
