# A damaged last row unlinked the write-ahead log (partly open)

**Found by** an independent model-run test of the promises.

**Symptom.** The nodes were killed with 100 receipts after their stores' last sync, and their write-ahead logs no longer began at the genesis. After one flipped bit in each store's last row,
a deleted `.table`, or damage to both state files, `recover` gave up all 100. Its refusal claimed that no node held the preceding records.

**Cause.** Such a store did not open, and a salvage replaces the state. That dropped the apply point, the only link from a position to a Raft index, although a `.table` is derived from the frames.

**Fix.** An open rebuilds the rows after the last intact one from the frames. It succeeds only if they lead to the state's chain hash, so the apply point is proved to belong to those records,
and the replica needs no recovery. This also covers a log that awaits a backfill, a backup and a node's copy of the registry. The refusal names a lost apply point as a possible cause.

**Tests.** `TestDamagedTableLosesNoReceiptOfTheWriteAheadLog`, `TestOpenRebuildsFinalRowsAndKeepsTheApplyPoint`, `TestOpenRebuildsTheRowsAfterAnEvictedSegment` and `TestOpenRebuildsNoLastRowThatContradictsTheState`.

**Second fix, for both state files.** After each sync, and before it releases the write-ahead log, a replica writes its apply point without the verifier state to the file `apply-point`. A salvage leaves that file.
The start then continues from that point if all of these hold, and otherwise restores the records without the log, as before:

- The salvaged records verify, and have the point's chain hash at its position.
- The write-ahead log is complete, is of the point's generation, and continues the entry with the point's term and index. An outdated copy therefore links nothing that it did not precede.
- The log's proposals have, in order, [the entry of each salvaged record](link-to-a-short-write-ahead-log-deleted-records.md) after the point. Those records are deleted and applied again, as in any start, so a shorter log must not replace them.

No format version changed. Earlier releases ignore the file, and the first start writes it for their data.
The original script, with both state files of three nodes damaged, now loses 0 of 100 receipts and needs no recovery. With two emptied peers it loses none either, nor with 12,000 receipts and thousands of unsynced records.

**Tests.** `TestDamagedStateFilesLoseNoReceiptOfTheWriteAheadLog`, `TestWriteAheadLogReplacesTheUnsyncedRecordsOfDamagedStateFiles`, `TestOutdatedApplyPointCopyLinksNoWriteAheadLog`,
`TestPointCopyLinksOnlyToALogWithItsEntry` and `TestPointCopyNeedsItsPositionAndChainHash`.

**Still open.** The link is still dropped, and the entries go to the quarantine, in these cases:

- `apply-point` is lost with both state files (`TestDamagedStateFilesAndApplyPointCopyLoseNoReceiptOfTheWriteAheadLog`, an expected failure). A full disk also deletes it until the next sync.
- The salvaged records after the last checkpoint are damaged too, so that only a later repair verifies them.
- The last unsynced record is derived, and the timestamps have stood still since (`TestLinkedPointAcceptsALastCheckpointWhileTimestampsAreConstant`, an expected failure).
- The write-ahead log has a gap, the replica was rejoining, or it had not synced since a recovery.

These designs were considered, and not built:

- Continuing the last salvaged record with the first logged entry can fork the chain. A store that has also lost its last record leaves files that look the same, and every later position would shift.
- A logged proposal that equals a stored record would be proof, but a rewritten write-ahead log has none, and no record of it has the applied membership.
- An apply point in the write-ahead log would cover the first case. It needs a new version of that format, and a rule that keeps the record until the next one is durable.
- `recover` could use `apply-point` after it has repaired the records. It would then have to give a running replica its Raft log back.

**Cost.** A start with a damaged last row reads the frames after the last intact one, as the salvage did. Each sync of a store that has applied an entry writes one more small file with two more fsyncs, which no receipt waits for.
