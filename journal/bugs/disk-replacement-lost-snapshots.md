# Replacing each disk in turn lost snapshots

**Found by** an independent model-run test of the operator's tools.

**Symptom.** After the runbook, some chunks were on no replica.

**Cause.** `status --wait` returned before the emptied replica had copied the snapshots.

**Fix.** It waits for that, as a move does.

**Test.** `TestStatusWaitsUntilAnEmptiedNodeHasTheSnapshots`.

**Cost.** After a restart, it also waits for the verification of the chunks.
