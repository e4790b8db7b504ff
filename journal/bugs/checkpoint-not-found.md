# A backfilling replica denied that a checkpoint exists

**Found by** an independent model-run check of clients' recorded requests.

**Symptom.** While two of three replicas backfilled, a third of `GetCheckpoint` calls gave `not_found`, and a third of `GetRecord` calls `range_unavailable`. The third replica held everything.

**Cause.** Storage answered "none" for a range that it does not hold. The client gave up after a majority of refusals, although `range_unavailable` says nothing about the other replicas.

**Fix.** `FindCheckpoint` returns `ErrNotStored`, and that refusal excludes only its replica.

**Tests.** `TestCheckpointBeforeTheFirstPositionIsNotReportedAsAbsent`, `TestReplicasWithoutARangeDoNotOutvoteTheOneThatHoldsIt`.

**Cost.** If the only replica with a range is down, a call waits for its timeout.
