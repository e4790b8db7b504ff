# A salvage dropped the records of damaged final rows

- **Found by:** an independent model-run review of the changes to `recover`.
- **Symptom:** After one flipped bit in the last row of the last copy, `recover` offered 8 of 9 intact records.
- **Cause:** A salvage ended at the last record that its rows located, and a repair rebuilds rows only before an intact one.
- **Fix:** The salvage first rewrites the rows of the consecutive intact frames after that record, unless they contradict an intact row or the state file's chain hash.
- **Test:** `TestRecoverKeepsTheRecordOfADamagedLastRow`, `TestSalvageRebuildsFinalRows`. `TestRestoreRefusesSalvagedStubsWhoseTombstoneTheBackupLacks` now removes the tombstone's frame as well as its row.
- **Cost:** If the state files are damaged too, only their checksums protect the timestamps of those records.
