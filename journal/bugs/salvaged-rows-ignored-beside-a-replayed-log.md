# Salvaged rows were not rebuilt beside a replayed log

- **Found by:** an independent model-run review of the changes to `recover`.
- **Symptom:** With the last copy's state files, write-ahead log and one row damaged, `recover` offered 6 of 10 intact records. In the first sighting it kept 32 of 93, and compaction then failed on that row.
- **Cause:** The salvaged frames were a source of the repair only while the new log was empty, but the start had replayed the write-ahead log into it. From reading, compaction failed because the [salvaged log stayed](recovery-at-position-zero-keeps-the-old-log.md).
- **Fix:** A repair reads both logs.
- **Test:** `TestRecoverRebuildsASalvagedRowBesideAShorterWriteAheadLog`.
- **Cost:** None.
