# A marker on the data volume confirmed an old image

**Found by.** An independent model-run test of operations.

**Symptom.** With `marker_directory` beside the data, an older image was restored while one peer lagged and the other was down. One position got two
receipts.

**Cause.** The marker was believed wherever it was stored.

**Fix.** A marker [confirms a disk](../decisions/last-copy.md#the-marker-and-the-owner) only from a tmpfs or ramfs that is not the data's file system.

**Test.** `test.TestMarkerThatIsRestoredWithTheDataConfirmsNoDisk`.

**Cost.** With any other directory, and on macOS, every start waits for the peers.
