# `grant` prints the receipt of a copy that awaits its comparison

**Found by** an independent model-run test of [the fix for suspended copies](grant-returned-a-suspended-copy.md).

**Symptom.** A broker's key was revoked while a port had no majority, and the operator granted the scanner again during that outage. `grant` printed the copy's position. The copy was suspended when the port returned, and a further `grant` repaired it.

**Cause.** `listMissedCopies` omits the copies whose comparison is pending, so they count as equal grants.

**Open.** Waiting for the comparison would fail each repeated `grant` in the shard during the outage. A fix must treat only the uncompared copies as unequal, and was not tried.

**Test.** `TestEqualGrantReplacesACopyThatAwaitsItsComparison` is the expected failure.
