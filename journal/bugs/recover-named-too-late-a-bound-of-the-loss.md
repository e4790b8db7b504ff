# `recover` named too late a position as the bound of a loss

**Found by** a model-run check of recorded histories across recoveries that accept a loss.

**Symptom.** `recover` said that receipts after the end of the surviving log may be lost. A receipt before that end was lost too.

**Cause.** The survivor was a former leader. The lost replicas had overwritten its uncommitted entries, and issued receipts for their positions. Its disk is the same whether those entries were overwritten or committed.

**Fix.** The entries stay, since they may be the last copies of receipts. The refusal and the plan name the last position that a stored record, a peer's root or a given head proves committed, as `committed_position`.
`--accept-loss-after` still takes the log's end, by which it also selects a history.

**Tests.** `TestRecoverDoesNotCountAnOverwrittenEntryAsAKeptReceipt`, `TestRecoverCountsUnappliedEntriesAsCommittedThroughAKnownHead` and `TestPlanKeepsUnappliedEntriesWithoutReportingThemAsCommitted`.

**Cost.** One field of the plan.
