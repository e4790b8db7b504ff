# No erasure reached the quarantine (partly open)

**Found by** a model-run comparison of the documents' promises.

**Symptom.** A node had moved an abandoned history to its quarantine. An event that both histories share was erased, and its payload stayed in that directory past the deadline. `compact` failed and named the directory.

**Cause.** Compaction needs an open shard with an index, and a quarantined one has neither.

**Fix.** In each erasure cycle and in `compact`, the node scans the quarantined segments and stubs events in place, by the rules for a [former replica](erasure-missed-abandoned-records.md): the history's own tombstones,
the current history's erased keys at any position, and its single events up to the last common position. Chain hashes and signatures still verify. A failed write does not stop the node, since an operator may delete the directory meanwhile.
`compact` still fails while the directory exists, because damaged records and resent copies of a single event stay.

**Tests.** `TestQuarantinedLogLosesOnlyItsErasedEventsAndStaysValid`, and `TestErasureReachesTheQuarantineAndAShardThatTheRestoredRegistryLacks`.

**Not fixable: a shard that a restored registry lacks.** No tombstone can be appended to it. One in another shard covers only that shard, and does not record whether its command named `'nl/*'`.
Applying it to the lost shard would delete the only copy of events that nobody has erased. So `compact` fails and names that node, and the end of the second test is expected to fail.

**No fix found: damaged records and copies of a single event.** The damage can be in the key, so nothing shows whose event such a record is. An abandoned event with the key of one that was erased by position may be another event:
the erased one's payload and salt are gone, and a repeat has another salt, so no commitment can be compared. Either erasure would have to guess, and a wrong guess [destroys a receipt's last copy](erasure-hit-another-abandoned-event.md). This is an argument; nothing was built.

**Cost.** One throttled read of the quarantined segments in each cycle that has a new tombstone, and after each start.
