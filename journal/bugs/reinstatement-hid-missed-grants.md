# A reinstatement hid the grants that a revocation had missed

**Found by** an independent model-run test of the [fix for substitutes](reinstatement-ended-live-grants.md), on real processes. No release has it.

**Symptom.** A broker's revocation missed a shard, and `status` said so. After `grant --reinstate --allow read`, `status --wait` passed, while the broker's old grant and its descendant still appended there.

**Cause.** The reinstatement of a substitute covered every grant below its signer, also one from before it.

**Fix.** In the report of missed grants, a substitute covers only later grants. No verdict depends on this.

**Tests.** `TestStatusNamesAMissedGrantAfterItsKeyIsReinstated`, and `TestAdmissionAndStatusMatchTheModelOfRevocations`, whose model now keeps reporting such a grant.

**Cost.** `status` fails until the missed grant is revoked, as in 9733fbd. A grant from a reinstatement before the upgrade looks the same, so it must be replaced too. That the revocation misses it is still a known issue.
