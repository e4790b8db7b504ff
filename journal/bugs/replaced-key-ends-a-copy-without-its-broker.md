# Revoking a replaced key ends a valid copy where the broker has no grant

**Found by** an independent model-run test of flattened copies. **Open.**

**Symptom.** The operator rotates a broker's key, and revokes the old one. The original survives, and its copy ends in a shard where the broker has no grant.

**Cause.** That shard has the old key as the copy's issuer key, and no record of its replacement.

**Why it is open.** This is the verdict of stored entries. A fix needs a new signed field or entry that carries the replacement to the copy's shard.

**Test.** `TestCopySurvivesTheRevocationOfAReplacedKeyWhereItsBrokerHasNoGrant` is the expected failure.
