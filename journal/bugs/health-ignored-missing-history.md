# A replica without its history counted as healthy

**Found by.** An independent model-run test of operations.

**Symptom.** After each disk was replaced in turn, with `status --wait` between, no node held positions 871,301 to 4,250,008.

**Cause.** A replica that had skipped to a checkpoint reported ready during its backfill.

**Fix.** `status`, `--wait` and `--check` list each range with too few copies. `/readyz` waits for the node's history, and two alerts cover it. See
[what says healthy](../decisions/last-copy.md#what-says-healthy-or-done).

**Test.** `test.TestReplicaIsUnhealthyUntilItHoldsTheWholeHistory`, `internal/tools/operator.TestStatusListsEveryRangeWithTooFewCopies`,
`deploy/alerts_test.yml`.

**Cost.** Replacing a disk takes until the whole history is copied.
