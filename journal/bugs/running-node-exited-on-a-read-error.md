# A running node exited when a new replica's state was unreadable

**Found by** an independent model-run fault campaign, twice.

**Symptom.** One `EIO` while a running node opened a new replica ended the process, with all its healthy replicas.

**Cause.** The placement of shards treated an error after the start as it does one during the start, unless it was a lack of space or of the object store.

**Fix.** A running node reports `replica_not_open` and retries, if the list of shards or a replica's store does not open. A failure after the
replica has taken its records from the write-ahead log still ends the node, because a second attempt would not get them. So does a failed write.

**Test.** In `TestRunningNodeRetriesAReplicaWhoseStateIsUnreadable`, the node exited before the fix. It uses `EISDIR`, which needs no fault injection.

**Cost.** None.
