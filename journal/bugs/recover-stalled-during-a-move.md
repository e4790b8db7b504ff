# `recover` stalled during a move

**Found by** an independent model-run test with recorded histories.

**Symptom.** A move from C to D of the set A, B, C was open, and B and D were lost. After `recover`, A and C took no appends, and the move could not be cancelled.

**Cause.** `recover` accepts a majority of either open set, but the new generation promoted only nodes of the target set.

**Fix.** While a generation is provisional and the target set has no live majority, it also promotes the outgoing node.

**Test.** `TestRecoverDuringAMoveResumesOnAMajorityOfTheOldSet`.

**Cost.** None.
