# Recover refuses a salvaged store with a shorter write-ahead log

- **Found by:** an independent model-run review of the changes to `recover`.
- **Symptom:** With the last copy's state files, a record and the write-ahead log damaged, `recover` refuses each position that it offers. 174df3d has this too.
- **Cause:** The Raft log ends before the salvaged records, and `BeginRestore` without a review refuses a replica that has a log.
- **Fix:** The review of the Raft log is passed to `BeginRestore`. The recovery continues from the salvaged prefix if that is longer and has the log's root at the log's end, and otherwise from the log.
- **Test:** `TestRecoverResumesASalvagedStoreWithAShorterWriteAheadLog`, `TestRecoverResumesAWriteAheadLogThatEndsAfterTheSalvagedPrefix`. Both fail with the fix reverted. They create their shard after the first wipe of the write-ahead log, so they repeat no setup.
- **Cost:** None.
