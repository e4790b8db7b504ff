# Failed conditions did not count as progress

**Found by** an independent model-run review of `append`.

**Symptom.** On a slow shard, an import whose conditions had all failed for `--timeout` stopped at its first `overloaded` line. Its send window never adapted either.

**Cause.** Only the outcome `saved` counted as an answer, although the shard saves a fallback for each failed condition.

**Fix.** `condition_failed` counts in both places.

**Test.** `TestFailedConditionCountsAsProgress` in `cmd/chainlog`.

**Cost.** None.
