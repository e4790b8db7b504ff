# A refused `recover` left the replicas frozen

**Found by.** An independent model-run review of `recover`, by reading.

**Symptom.** In the simulation, a recovery was refused during an election with one node down. The other two then elected no leader.

**Cause.** The replicas were frozen before the log was reviewed, and a frozen replica needs every voter's answer.

**Fix.** The review comes first. It is repeated if the frozen state differs, and only a refusal at that point needs another `recover`.

**Tests.** `TestRefusedRecoverLeavesAMajorityAbleToElect`.

**Cost.** None.
