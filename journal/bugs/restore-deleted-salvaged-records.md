# Restore deleted the last copy of newer records

**Found by** independent model-run tests of backup and restore.

**Symptom.** After one start had set aside the records of a damaged store, `restore` cut them to the length of an older backup. It also disconnected entries that only the write-ahead log held, and blamed the backup for damage in a file of the node.

**Cause.** It took a store at position 0 for an empty replica, and did not check kept records that reached the head.

**Fix.** It refuses if the write-ahead log has entries of the shard, or if the salvaged records are not a prefix of the backup. It repairs kept records from the backup. A start that reuses salvaged records writes their apply point in the same step, so that no crash makes them look like an interrupted restore; that window has no test.

**Test.** `TestRestoreKeepsSalvagedRecordsBeyondTheBackup`, `TestRestoreKeepsEntriesOfTheWriteAheadLog`, `TestRestoreRepairsSalvagedRecordsThatEndWithTheBackup`.

**Cost.** `restore` reads the write-ahead log and the salvaged records. It does not merge a shorter backup with later salvaged records.
