# `grant` prints the receipt of a copy that awaits its comparison

**Found by** an independent model-run test of [the fix for suspended copies](grant-returned-a-suspended-copy.md).

**Symptom.** A broker's key was revoked while a port had no majority, and the operator granted the scanner again during that outage. `grant` printed the copy's position. The copy was suspended when the port returned, and a further `grant` repaired it.

**Cause.** `listMissedCopies` omits the copies whose comparison is pending, so they count as equal grants.

**Fix.** A replica says whether a revocation awaits its comparison. `grant` then counts no flattened copy as equal, and issues a new grant, which a repeated call finds. Waiting for the comparison would fail `grant` during the outage.
`shard copy-grants` still counts those copies, since it would otherwise double each of them.

**Test.** `TestEqualGrantReplacesACopyThatAwaitsItsComparison`.

**Cost.** One field in `GetWriterState`. A valid copy's key gets a second grant if `grant` is repeated during a comparison, also just after a restart. A later revocation of the broker does not end that grant.
