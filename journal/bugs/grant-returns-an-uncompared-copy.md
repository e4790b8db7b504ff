# `grant` prints the receipt of a copy that awaits its comparison

**Found by** an independent model-run test of [the fix for suspended copies](grant-returned-a-suspended-copy.md).

**Symptom.** A broker's key was revoked while a port had no majority, and the operator granted the scanner again during that outage. `grant` printed the copy's position. The copy was suspended when the port returned, and a further `grant` repaired it.

**Cause.** `listMissedCopies` omits the copies whose comparison is pending, so they count as equal grants.

**Open.** Waiting for the comparison would fail each repeated `grant` in the shard during the outage.

**Undone.** 92321677 counted no flattened copy as equal during a comparison. An independent model-run test showed a worse bug: a repeated `grant` gave a valid copy's key a second grant, without issuer keys.
That grant outlived a later revocation of the broker, while `status` passed. Before the comparison, a replica cannot tell which copies the revocation concerns.

**Test.** `TestEqualGrantReplacesACopyThatAwaitsItsComparison` is the expected failure.
