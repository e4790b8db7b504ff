# An accepted gap deleted the entries that only a write-ahead log had

**Found by** a model-run review of the known issues.

**Symptom.** No disk had one entry, and the write-ahead logs had the later ones, which had receipts. After `recover --accept-loss-after`, each replica deleted them when it joined the shard.

**Cause.** A replica keeps unlinked entries only until it has a log again, and a salvage deletes the whole log. The quarantine held only segments.

**Fix.** Before a recovery applies its plan, its node fetches the logged entries of each node that has some after a gap, and adds its own. It copies those to its quarantine whose sequence number the kept history has not reached.
A first version let each node copy all entries after the kept Raft log. That reported a quarantine although a salvaged store had every one of them.
They have no positions, so the file is a plain page of records. The tombstones of whole keys [that follow them](quarantine-erased-events-after-their-tombstone.md) are applied to it.

**Tests.** `TestAcceptedGapKeepsTheEntriesOfTheWriteAheadLogsInTheQuarantine`, `TestLostEntriesAreThoseThatThePlanLacks` and `TestRepeatedQuarantineOfEntriesRestoresNoErasedEvent`.

**Cost.** The peers' call `FetchLoggedEntries`, and the file `entries`, for which the recovery needs space. The entries of a node that is named as lost and does not serve them are not kept.
`status` and `compact` fail until the directory is removed.

**What no fix reaches.** Those receipts do not hold in the recovered shard; [the argument](recover-ignored-entries-that-replaced-a-log.md#what-no-fix-reaches) needs damage to a majority.
