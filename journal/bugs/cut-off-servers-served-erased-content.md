# A cut-off server sent erased content to a revoked key

**Found by.** An independent model-run test of erasure.

**Symptom.** A replica did so for an hour, and a view without end.

**Cause.** Neither could tell an idle shard from a partition.

**Fix.** A process that no majority has [confirmed](../decisions/staleness.md) for `max_staleness` is not ready and sends no content. An embedded view reports its
staleness, and stops at the erasure deadline.

**Test.** `test.TestServersWithoutAMajoritySendNoContentUntilTheLimitIsRaised`,
`test.TestEmbeddedViewReportsItsStalenessAndStopsAtTheErasureDeadline`, `internal/staleness.TestOnlyAFreshMajorityAtAReachedPositionConfirms`,
`internal/staleness.TestRequestCountDoesNotDependOnTheShardCount`.

**Cost.** Reads and backups end a minute after a shard loses its majority, unless the limit is raised. A process made 18 calls a minute to three
nodes.
