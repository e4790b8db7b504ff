# An outbox stayed bound to a port that a restore had lost

**Found by** an independent model-run test of writers, on 9733fbdfae7e.

**Symptom.** After a restore from before the port's opening, every upload failed with `unknown_shard`, and with `invalid_configuration` once the port had opened again.

**Cause.** The outbox stores its shard's ID to detect another cluster, and could not tell that from a recovery.

**Fix.** It also stores the registry's ID and epoch. If a majority confirms that a later epoch of that registry lacks the shard, one transaction marks the shard's receipts as lost,
removes the signatures of its queued entries and forgets its ID. The upload then routes as a new outbox does. Another registry, or an epoch that is not later, still gives `invalid_configuration`.

**Test.** `TestOutboxFollowsAPortThatARestoreLosesAndThatOpensAgain`.

**Cost.** One more key in the file, which earlier releases ignore.

**Limit.** An outbox of an earlier release gets that key at its first upload with this one. If the port is lost before then, nothing proves that the cluster is the same, and it stays refused.
Such a file has only the lost shard's ID, receipts and signatures. The ID is a digest, and the restored registry has no trace of it, so no node can tell the file from one of another cluster.
`TestOutboxWithoutAnEpochFollowsAPortThatARestoreLoses` shows it.
