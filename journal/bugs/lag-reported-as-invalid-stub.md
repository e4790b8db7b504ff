# Lagging replicas made a valid stub invalid

**Found by.** An independent model-run test of views, with fake nodes.

**Symptom.** A view reported `invalid_stub` for a valid tombstone while replicas lagged without a majority.

**Cause.** It took an unconfirmed head as proof that the tombstone was absent.

**Fix.** Views and audits [report `no_quorum`](../decisions/lost-shards.md) there.

**Test.** `internal/viewsource.TestOnlyAConfirmedHeadProvesThatATombstoneIsAbsent`,
`internal/tools/audit.TestOnlyAConfirmedHeadShowsThatTheLogEndsBeforeAKeptOne`.

**Cost.** None recorded.
