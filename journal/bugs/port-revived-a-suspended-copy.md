# A new port revived a suspended copy after the operator's rotation

**Found by** an independent model-run test of [suspended copies](identified-flattened-copy-stayed-usable.md).

**Symptom.** A copy was suspended in the country's shard. The operator rotated its own key and opened a port, where the copy appended and read.

**Cause.** The port judged an inherited revocation by the keys at its opening, when the signer was no longer the operator's key.

**Fix.** For an inherited revocation, an ancestor also counts if it has ever had the signer's key, and the revocation's recorded subject paths include that ancestor's.

**Tests.** `TestMissedCopiesMatchTheModelAtEveryRestart` and `TestComparisonFindsOnlyTheCopiesBelowARevokedKey` now end with a port. The tester's case passes.

**Cost.** None.
