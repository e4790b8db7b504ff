# One decision for each recovery

## Problem

`recover` had three separate paths: for a store that did not open, for a damaged record in one that did, and for a registry behind its node's copy.
Each repaired or cut files while it decided, and all read records through the `.table`. Every open fault came from one of those facts:

| Fault | Cause |
|---|---|
| A truncated table hid intact frames, and the start then deleted them. | The table's size gave the end of the log. |
| A row that all replicas had damaged was never rebuilt. | Only peers were a source of the background repair. |
| A second start lost the write-ahead log's copy of a damaged record. | The copy waited in memory for a `recover`. |
| An uncommitted entry replaced a receipt. | Only records that verified were compared with the Raft log. |
| A dry run omitted grants. | Only a repair could tell where the records would end. |
| A restored backup resumed before evicted segments, whose objects `compact` then called unknown. | The object store was no evidence. |
| A peer with a longer, other history counted as a copy before a salvage. | Positions were compared. `TestLongerHistoryOfAPeerIsNoCopyUnlessItsChainHashMatches` reproduced it. |

## Design

Package `recovery` collects, decides and applies. Collection hashes the frames from one stored chain hash to the next. Where one is damaged, it tries each source until
the span reaches that hash. The plan keeps only ranges and their sources, so its size does not depend on that of the records.

- **The end of a salvaged log** is its last intact frame or row, or the position in its state file. A start no longer truncates it.
  A frame's checksum is seeded with its position, so running the CRC backwards identifies any frame after damage in one pass.
- **An unapplied entry** needs a stored hash that confirms it wherever salvaged records have its position. On a peer, the frame at their last common position must be that entry.
- **Salvaged records are abandoned** if an applied record, a given head or a later epoch contradicts them. If damage hides their epoch, the refusal names both positions.
- **Objects** continue the chain by hash. Heads and then epochs select among forks. A store that cannot be read needs an exact `--accept-loss-after`.
- **A start repairs** from the write-ahead log before the replica can release it. No proposal has the bytes of a checkpoint, an epoch or an inherited grant, so it derives those by a replay.

## Options

| Choice | Rejected | Why |
|---|---|---|
| Rewrite only damaged segments, each by a rename, and then replace the state file | Stage a whole new log | That needs twice the local history on disk, and a new index. |
| Leave later objects in the store, and evict the earlier segments | Always append their records | They may exceed the disk. A local stub whose tombstone was lost with the open segment also stops every catch-up, while an evicted one only awaits a repeated erasure. Appending remains for a store that lacks an earlier segment and takes no upload. |
| A new call, `PlanRecovery` | A flag in `RecoverRequest` | A node of c66c6c6 would ignore the flag and recover. |
| Replace a frame only if a stored hash confirms it | Take a peer's record if its previous hash matches | A peer on a fork would join its record to this node's later frames. |

None of the rejected options was built or measured.

## Wrong guesses

- After each change the node decides again. Cutting a damaged log deleted the row that had ruled out another history's objects, and the second decision took them. It is now bound to the first.
- The start's repair put back a body that had been erased in an abandoned history, since such a stub counts as damage. It now skips those.
- The start first rebuilt rows too. That needs no logged entry, so it only delayed the start.

## Limits

- At feature level 1, with no applied record after the fork and no head, nothing records which of two histories a recovery abandoned. `recover` offers the stored one, and names the contradiction.
- Damage that follows a start is not repaired from the write-ahead log, unless the node restarts before it releases those entries. A check at each release would read every record a second time.
- A start now waits for its scan of the records that the write-ahead log covers. That used to run in the background.

[The review](../reviews/recovery.md) measures that scan, and rejected three further limits.

## Tests

`TestRecoveryKeepsEveryRecordThatAPairOfDamagedFilesLeaves` applies all 253 pairs of 23 damages. A model of the file formats gives the least position to keep.

| Changed or removed | Now |
|---|---|
| `TestReplacementsRestoreNoErasedBody` | The test of pairs, whose write-ahead log has an erased body. |
| `TestRedundantCopyRebuildsDamagedRows` | `TestRepairRebuildsDamagedRowsFromTheirFrames`, through the ordinary repair. |
| `TestForeignStubPassesAScrubButNotTheCheckOfARecovery` | Calls `FindDamage`. |
| `TestRecoverDoesNotReplaceADamagedRecordByAnUnappliedEntry` | Requires the refusal of that position, and the entry's absence afterwards. |
| Both tests of a recovery at position 0 | Also destroy the genesis's timestamp, since the registry now repairs the genesis beside a damaged second record. |
| `TestRestoreRefusesSalvagedStubsWhoseTombstoneTheBackupLacks` | Also damages the state files, whose position now causes an earlier refusal. |
| Three tests in `node` of damaged records | Wipe the write-ahead log first, which would otherwise repair the record in place of a peer. |
