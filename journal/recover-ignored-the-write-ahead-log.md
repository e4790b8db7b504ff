# Recover ignored the write-ahead log's copy of a damaged record

- **Found by:** an independent model-run review of the changes to `recover`.
- **Symptom:** `recover` offered 2 of 6 records, although the node had started with the damaged third one in its write-ahead log.
- **Cause:** That log was no source of a repair, and a node wipes it 10 s after its start.
- **Fix:** Each start checks the records that the log covers in the background, and keeps in memory the entries that give a damaged record's chain hash. `recover` repairs stored and salvaged records from those.
- **Test:** `TestRecoverRepairsTheLastCopyFromItsWriteAheadLog`, `TestRecoverCombinesADamagedStoreAndADamagedWriteAheadLog`, `TestReplacementsRestoreNoErasedBody`. The tests of a shorter write-ahead log now damage both copies of a record, since one no longer loses it.
- **Cost:** Each start reads up to twice as many stored records as the log has entries.
- **Open:** The entries do not survive a second start (`TestRepairFromTheWriteAheadLogSurvivesASecondStart`, expected to fail). A repair during the start would cover that; it was not tried. From reading, the search also misses damage after the start and the final record of a salvaged store, and ends at a damaged record that the log lacks, such as a checkpoint. Adjacent damaged records are repaired together or not at all.
