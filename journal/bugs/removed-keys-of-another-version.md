# A new version of a view used the old version's removed keys

**Found by** an independent model-run test. No release had it.

**Symptom.** A view started from a snapshot, and was then deployed with another `Version` and the same cache directory, before the shard's next checkpoint.
It took the old version's set as complete. For a key that only the new version removes, `CompleteRows` returned the state without the expired events, with no error,
and later starts kept that set. A rollback had the same fault.

**Cause.** A mark depends only on the chain, and all versions' snapshots of one checkpoint have the same. The set's directory was named only after the view and the shard.

**Fix.** The directory's name has the version. A start deletes those of other versions, like any unknown file.

**Test.** `TestNewVersionDoesNotUseTheRemovedKeysOfItsCacheDirectory`. Without the fix, the key's state was empty.

**Cost.** None.
