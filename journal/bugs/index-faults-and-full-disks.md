# Index faults went unhandled, and no node started on a full disk

**Found by.** An independent model-run test of disk faults, partly on the index alone.

**Symptom.** Failed index syncs were retried without end, and a read `EIO` rebuilt nothing. After a kill with 0 bytes free, no node started.

**Cause.** The index treated neither error as a failure or as damage. It and the write-ahead log write when they open.

**Fix.** A failed sync is fatal, and `EIO` resets the index. A start on a full disk releases the ballast, and the index opens without space.

**Test.** `internal/server/storage/index.TestFailedSyncOfABackgroundFlushIsFatal`, `internal/server/storage/index.TestUnreadableFileResetsTheIndex`,
`internal/server/storage/index.TestDatabaseOpensWithoutSpaceAndResumesWriting`, `internal/server/node.TestNodeStartsAndServesOnACompletelyFullDisk`.

**Cost.** None recorded.
