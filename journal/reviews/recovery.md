# Review of the recovery decision

A model that wrote none of [the design](../decisions/recovery-decision.md) reviewed it.

## Faults that it fixed

| Fault | Test |
|---|---|
| If the store had lost one object that the backup held, `recover` always failed: a restored replica may not upload, and only `ErrNotOwner` made it copy the later objects. | `TestLocalSegmentWithoutAnObjectSurvivesTheAdditionOfLaterObjects` |
| A damaged row and one bit in the padding after its frame cost every later record. | `TestDamageBetweenTwoFramesWithoutRowsCostsNoRecord` |
| Frames after the last row were never linked to the Raft log, so the plan gave up one of the two. | `TestSalvagedRecordsWithoutRowsAreComparedWithTheRaftLog` |
| Unapplied entries replaced the records of an unfinished backfill without a refusal. | `TestUnappliedEntryTakesNoPositionOfAnUnfinishedBackfill` |
| `backup --scrub` copied a truncated backup again, which cannot finish once the cluster has lost an object. | `TestScrubOfATruncatedBackupCopiesOnlyItsEnd` |
| `restore` refused a backup that included all salvaged records, if the last of them and the state files were damaged. | `TestRestoreReplacesASalvagedStoreWhoseLastRecordIsDamaged` |
| A start scanned records of any size that precede its write-ahead log. | `TestStartChecksNoRecordThatPrecedesItsWriteAheadLog` |

## The start's scan

A node of c66c6c6 was killed under `bench --rate 0 --payload-bytes 512`, with about 52,000 logged entries. Each build started from a copy of that disk, with the segments out of
the page cache. The machine was overloaded, so the table gives CPU seconds until the replica is open.

| Disk | c66c6c6 | Before the review | Without a read for each damaged record | Also with cached digests |
|---|---|---|---|---|
| Intact | 0.21 to 0.28 | 0.31 to 0.35 | 0.31 | 0.26 to 0.27 |
| The last synced `.records` is deleted | 0.3 | 17.6 | 8.4 | 5.1 |

The scan of the intact disk now takes 20 to 30 ms. The remainder in the second row is 64 chain hashes for each of about 41,000 damaged records.

## Limits

| Claimed limit | Verdict |
|---|---|
| Damage after a start is not repaired from the write-ahead log. | Agreed. Erasure requires releasing the log, and damage can follow any check that precedes the release. |
| At feature level 1, nothing records the abandoned history. | Agreed. The two histories have no distinguishing fact, and c66c6c6 cannot decode a record of one. |
| The order of records that only the object store holds is trusted. | Disagreed: a signed head and a consistency proof beside each object would verify it. That changes the format, so it is a known issue. |
| An unfinished backfill is compared by position. | Disagreed, and fixed. The chain hash in its last row covers the history from the genesis on. |

`AdoptObjects` evicts after one node's verification. That is sound: the other replicas take their chain from this node, so their confirmation would add no independent check,
and it evicts a sealed segment only for an unmarked object that it has read to its own chain hash. A rehearsal then depends on the store's objects, but loses no last copy.
It does accept a stub whose tombstone may be lost, which asks no more of the store than durability does.

## Other checks

- `TestCrashAtEachWriteOfARecoveryLosesNoRecordOfItsPlan` restarts five kinds of plan from about 300 crash images, and found no fault. It covers the store, not the Raft log.
  A real node of an upgraded country was killed while it wrote the references, and again during the eviction. `audit` then verified all 524,289 positions, and the store was unchanged.
- A crash forgets `Input.Begun`. [A further review](recovery-fixes.md) reproduced and fixed the consequence.
- The test of pairs has an independent oracle, but damages one offset of each file. The same oracle with random offsets found the fault in the padding.
  After its fix, 5,000 cases lost no record. In 6, the write-ahead log restored a body whose tombstone the accepted loss included, as a restore does. A damaged file header is left to the scrub.
- `TestWriteAheadLogRestoresNoErasedBody` restores the removed test's check before any compaction. The other changed tests still exercise their promises.
- `inherit` records are repaired from the write-ahead log, by `TestWriteAheadLogRepairsInheritEntriesCheckpointsAndEpochs`.
