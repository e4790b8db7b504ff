# Unsigned `inherit` and `backfill` entries change authority without proof

**Found by** a model-run code review of 9733fbdfae7e. It needs a faulty leader, and only unit tests show it. **The bug is open.**

**Symptom.** A port's leader can omit a revocation or a former key from the import. Any leader can link a second-level grant to a revoked key before the final backfill, which ends that grant.

**Cause.** A checkpoint commits to its grants by a root of their own, but to its facts only through the state's hash. No entry commits to the absence of flattened copies.

**Why it is not fixed.** Stored entries keep their verdicts, so the old forms stay valid unless the shard's own log excludes them. Appending the final backfill at creation does not: the faulty leader omits it.
A fix needs a marker in the genesis, which closes the backfill and makes checkpoints carry a root of the facts, in both verifiers. That was not attempted.

**Tests.** `TestPortStaysPendingIfItsLeaderOmitsARevocation` and `TestLeaderCannotEndAGrantByInventingItsIssuerKey`, expected to fail.
