# An expired grant hid a missed flattened copy

**Found by** an independent model-run test of the [exact comparison](status-reports-a-valid-flattened-copy.md), which caused it.

**Symptom.** The scanner's second grant in the source expired between its broker's rotation and the revocation. `status --check` passed, and the missed copy appended.

**Cause.** The comparison judged expiry by the time of the copy or of the rotation, which can be months before the revocation.

**Fix.** It reads the revocation's timestamp: the earlier of those in the source and in the shard that issued the copy. The source's alone would suspend a copy whose holder's other grant expired only during the source's outage.

**Tests.** `TestMissedCopiesMatchTheModelAtEveryRestart` has 30 further seeds in which those grants expire. `TestComparisonFindsOnlyTheCopiesBelowARevokedKey` has both orders. The tester's case passes.

**Cost.** Two reads of a record for each revocation that reaches a holder with another grant. A port also reads the state of its country's shard once more.
