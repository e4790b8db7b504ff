# Writers were sent back to a replica that had just failed them

**Found by** an independent model-run check of recorded requests.

**Symptom.** With a healthy majority, appends timed out while one replica was backfilling, rebuilding its index or cut off from the leader.

**Cause.** A node proposes the leader, or the replica with the fewest streams, and cannot see that it refuses or holds entries. A Writer followed every proposal, and each failure doubled its next stay there.

**Fix.** A Writer ignores a proposal of a replica that its selector still lists as failed.

**Test.** `client.TestWriterDoesNotMoveBackToAReplicaThatHasJustFailed`.

**Cost.** Streams return to a repaired replica up to 15 s later.
