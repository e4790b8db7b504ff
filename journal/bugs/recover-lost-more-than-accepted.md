# `--head` overrode a higher `--accept-loss-after`

**Found by.** An independent model-run review of `recover`, by reading.

**Symptom.** In the simulation, a recovery with both options continued from before the accepted position.

**Cause.** The position counted only if it equaled the end of the log, and any head accepted every later loss.

**Fix.** A log that ends before the accepted position is always refused.

**Tests.** `TestRecoverKeepsTheAcceptedPositionDespiteAnOlderHead`.

**Cost.** None.
