# `compact` paused the archive

**Found by** an independent model-run test of the object store.

**Symptom.** While a tail of 192 MiB was rewritten, a new record took 47 s to reach the store.

**Cause.** A replica ran one round at a time, and an erasure was one round.

**Fix.** Uploads of new records have a loop of their own, beside erasures, merges and deletions. Rounds were already safe to run concurrently. In the same case the record now took 3 s.

**Test.** `TestNewRecordsAreStoredWhileEveryReplicaRewritesTheTail`.

**Cost.** One more listing before each merge or deletion.
