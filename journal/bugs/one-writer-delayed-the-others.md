# One writer's load refused or delayed the others

**Found by.** An independent model-run test of overload.

**Symptom.** One writer's overload refused the others behind its gateway. An upload of 1,000-event entries delayed all reads by 7 s.

**Cause.** The leader counted a gateway's writers as one, and admission did not count events.

**Fix.** Each replica [admits its own writers](../decisions/commit-path.md), each with its own allowance. Events are charged and paced.

**Test.** `internal/server/commit.TestUploadOfManyEventsIsPacedAndPassedByAQuietWriter`,
`internal/server/commit.TestStalledShardLeavesBudgetForQuietWritersAndOtherShards`. Both test the queue that every replica runs, not a follower's
process.

**Cost.** A replica admits at most 250,000 events a second beyond each entry's first.
