# A removed node that still runs refuses a recovery needlessly (open)

**Found by** an independent model-run test of recoveries after `node remove`.

**Symptom.** After `node drain` and an immediate `node remove`, the node still had its former replicas, and `recover` refused until it was named as lost. `--dry-run` exited with 3 instead of printing the refusal.
A paused removed node made a recovery of 16 ports take 17.7 s instead of 8.1 s.

**Cause.** `checkRemovedNodes` counts any replica on a removed node as a possible holder of receipts, without comparing its chain. It fails before the plan, which is where a dry run takes its refusal from.

**No fix was tried.** The check stays, since it keeps a recovery from dropping such a node's receipts unnamed.

**Test.** `TestRecoverNamesARemovedNodeThatHasResumedItsShard` has the dry run as an expected failure.
