# A damaged last row unlinked the write-ahead log (partly open)

**Found by** an independent model-run test of the promises.

**Symptom.** The nodes were killed with 100 receipts after their stores' last sync, and their write-ahead logs no longer began at the genesis. After one flipped bit in each store's last row,
a deleted `.table`, or damage to both state files, `recover` gave up all 100. Its refusal claimed that no node held the preceding records.

**Cause.** Such a store did not open, and a salvage replaces the state. That dropped the apply point, the only link from a position to a Raft index, although a `.table` is derived from the frames.

**Fix.** An open rebuilds the rows after the last intact one from the frames. It succeeds only if they lead to the state's chain hash, so the apply point is proved to belong to those records,
and the replica needs no recovery. This also covers a log that awaits a backfill, a backup and a node's copy of the registry. The refusal names a lost apply point as a possible cause.

**Tests.** `TestDamagedTableLosesNoReceiptOfTheWriteAheadLog`, `TestOpenRebuildsFinalRowsAndKeepsTheApplyPoint`, `TestOpenRebuildsTheRowsAfterAnEvictedSegment` and `TestOpenRebuildsNoLastRowThatContradictsTheState`.

**Still open.** A salvage still drops the link if both state files are damaged (`TestDamagedStateFilesLoseNoReceiptOfTheWriteAheadLog`, an expected failure), or the last row and a frame that its rebuild needs.
The entries go to the quarantine. These designs were considered, and none was built:

- Continuing the last salvaged record with the first logged entry can fork the chain. A store that has also lost its last record leaves files that look the same, and every later position would shift.
- A logged proposal that equals a stored record would be proof, but a rewritten write-ahead log has none, and no record of it has the applied membership.
- An apply point in the write-ahead log would work. It needs a new version of that format.
- With an intact state, the salvage could keep the apply point until a repair reaches its chain hash. `recover` would then have to give a running replica its Raft log back.

**Cost.** A start with a damaged last row reads the frames after the last intact one, as the salvage did.
