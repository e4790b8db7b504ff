# A revocation ends no grant where its signer has another key

**Found by** model-run reviews of [converging revocations](../decisions/converging-revocations.md). The bug is open; `status` names the grants, and neither a reinstatement nor a copy hides them.

**Cause.** A verdict depends only on the shard's own log. If the signer's key was replaced there, that is also what the rescue of a stolen key looks like, and the thief must end no grant.
If the signer's rotation is only in another shard, or a flattened copy's link is, the shard would have to take one node's word for it.

**What a fix needs.** For a replaced signer none is possible. The other two need an entry that proves another shard's rotation against its replica sets, which was not attempted. Replicas [suspend](identified-flattened-copy-stayed-usable.md) such a copy instead.

**Tests.** `TestStatusReportsARevocationWhoseSignerWasReplaced`, `TestStatusNamesAGrantWhoseShardLacksTheSignersRotation` and `TestStatusReportsTheFlattenedCopyOfABrokerThatRotatedInAnUnreachableShard` each have an expected failure.
Grants from feature level 1 that a revocation misses before the backfill end with that backfill, and `status` fails until then.
