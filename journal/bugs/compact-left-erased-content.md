# `compact` succeeded while erased content remained

**Found by.** An independent model-run test of erasure.

**Symptom.** Content stayed in `wal.discarded/`, in snapshots after one flipped bit that `fsck` passed, and on the outgoing replica of an interrupted
move.

**Cause.** Nothing wiped a discarded log, `erased_through` had no checksum, and an outgoing replica received no more tombstones.

**Fix.** A damaged log stays open and is wiped. The progress file has a checksum, and `fsck` reads snapshots. An outgoing replica stays a learner. See
[every copy of content](../reviews/erasure-coverage.md).

**Test.** `test/erasure.TestCompactErasesInsideADamagedLogThatAnotherShardNeeds`,
`internal/server/snapshotstore.TestDamagedFileHidesNoRowFromErasure`, `internal/server/snapshotstore.TestCheckReportsEachTypeOfDamagedFile`,
`internal/server/node.TestOutgoingReplicaOfAnUnfinishedMoveErasesWithinTheDeadline`.

**Cost.** One more copy of new entries during a move. `erasure_point.json` replaces `erased_through`.
