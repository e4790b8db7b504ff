# An entry without authority reached every write-ahead log

**Found by.** An independent model-run test of access control.

**Symptom.** An entry from a key without a grant was refused, but all three replicas had written it.

**Cause.** Authority was checked only after the commit.

**Fix.** A replica also checks it before it proposes or forwards an entry.

**Test.** `test/erasure.TestEntryWithoutAuthorityReachesNoDisk`.

**Cost.** Such a refusal waits until a majority has confirmed the replica's state.
