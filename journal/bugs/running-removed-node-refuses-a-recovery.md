# A removed node that still runs refuses a recovery needlessly (partly open)

**Found by** an independent model-run test of recoveries after `node remove`.

**Symptom.** After `node drain` and an immediate `node remove`, the node still had its former replicas, and `recover` refused until it was named as lost. `--dry-run` exited with 3 instead of printing the refusal.
A paused removed node made a recovery of 16 ports take 17.7 s instead of 8.1 s.

**Cause.** `checkRemovedNodes` counts any replica on a removed node as a possible holder of receipts, without comparing its chain. It failed before the plan, which is where a dry run takes its refusal from.

**Fix.** The refusal is evidence for `Decide`, so a dry run prints it with the plan.

**Still open.** The refusal itself. A node's status has only its applied position, and after a restart its write-ahead log can hold later receipts, so an equal chain hash does not show that it has nothing new.

**Tests.** `TestRecoverNamesARemovedNodeThatHasResumedItsShard`, and `TestRecoverPassesARemovedNodeWithoutNewRecords`, an expected failure.
