# A healthy majority issued no receipt

**Found by.** An independent model-run test of failover.

**Symptom.** Appends got no receipt for 30 s when the leader's segment writes hung, a writer reached only followers, a backfilling leader met an
expired grant, or a client was ahead of a restored shard.

**Cause.** Only the write-ahead log's stalls caused a handover. A writer had to reach the leader. The backfilling leader lacked the records to rule
out a duplicate. A client could not tell a restored shard from a lagging replica.

**Fix.** Stalled segment and index writes cause a handover, and every replica [takes appends](../decisions/commit-path.md). A backfilling leader answers from its
state, or hands over. A client signs again once [a majority refuses](../decisions/receipts.md#design) the old bytes.

**Test.** `internal/server/node.TestLeaderWhoseSegmentWritesHangHandsOver`, `client.TestWriterAndOutboxThatReachOnlyAFollowerSave`,
`internal/server/node.TestBackfillingLeaderAnswersEntriesOfGrantsOlderThanItsRecords`, `client.TestWriterAndOutboxContinueOnARestoredShard`.

**Cost.** A request to every replica before an event is signed again.
