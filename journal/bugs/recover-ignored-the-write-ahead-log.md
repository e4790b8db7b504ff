# Recover ignored the write-ahead log's copy of a damaged record

- **Found by:** an independent model-run review of the changes to `recover`.
- **Symptom:** `recover` offered 2 of 6 records, although the node had started with the damaged third one in its write-ahead log.
- **Cause:** That log was no source of a repair, and a node wipes it 10 s after its start.
- **Fix:** Each start checks the records that the log covers in the background, and keeps in memory the entries that give a damaged record's chain hash. `recover` repairs stored and salvaged records from those.
- **Test:** `TestRecoverRepairsTheLastCopyFromItsWriteAheadLog`, `TestRecoverCombinesADamagedStoreAndADamagedWriteAheadLog`. The tests of a shorter write-ahead log now damage both copies of a record, since one no longer loses it.
- **Cost:** Each start reads up to twice as many stored records as the log has entries.
- **Replaced:** The entries did not survive a second start. The start now repairs from them: [One decision for each recovery](../decisions/recovery-decision.md).
