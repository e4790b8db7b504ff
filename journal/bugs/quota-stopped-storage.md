# An exceeded quota was fatal to storage

**Found by.** An independent model-run reading of the code.

**Symptom.** By reading: `EDQUOT` from a segment write was fatal, while the write-ahead log waited for space.

**Cause.** Storage recognized only `ENOSPC` as a full disk.

**Fix.** One function in `fileutil` recognizes both.

**Test.** `internal/server/storage.TestFullDiskKeepsRecordsReadableAndResumes`,
`internal/server/storage/index.TestDatabaseOpensWithoutSpaceAndResumesWriting`.

**Cost.** None recorded.
