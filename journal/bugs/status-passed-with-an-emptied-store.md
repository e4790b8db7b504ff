# `status` passed while a replaced store was empty

**Found by** an independent model-run test of restores.

**Symptom.** After an empty store was marked in place of a lost one, `status --wait` passed for 2 to 6 s before that store restored anything.

**Cause.** The verification of a changed store, and then each record that it lacked, got the 10 s that a new record gets.

**Fix.** When a store loses its owner record, each replica reports `archive_behind` at once, until it has verified that store and the store has the records that it had before.

**Test.** `TestReplacedStoreIsReportedUntilItHasItsRecordsAgain`. The case that first showed it passes too, once it deletes the marker of the second store, which a restore from one store now requires.

**Cost.** An empty mount point also raises `archive_behind` at once. A node still needs up to 2 s to notice a replacement, since it polls the owner record.
