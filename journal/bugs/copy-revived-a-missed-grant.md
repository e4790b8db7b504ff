# `shard copy-grants` copied a grant that a revocation had missed

**Found by** an independent model-run test of the [refusal of reinstatements](reinstatement-hid-missed-grants.md). 9733fbdfae7e has the bug too.

**Symptom.** A revocation missed a grant, which `status` named. Its copy was live in a shard where the key had been reinstated, and `status` passed once the original was ended.
The same happened without any reinstatement if the revoked key had rotated the grant to another key, since no bar covers that one.

**Cause.** The copy relied on the bars of the destination. Only the source knows which of its grants depend on a revoked key.

**Fix.** Replicas list the grants that `status` names, and the selection skips those of any replica of a majority, with their descendants. The second selection does so too.

**Tests.** `TestCopyOfAMissedGrantIsRefusedWhereItsKeyIsReinstated`, `TestCopySkipsAMissedGrantThatItsKeyRotatedAway`.

**Cost.** Two protocol fields, which 9733fbdfae7e ignores. A source with flattened copies answers `not_ready` until it has compared them with the other shards.
