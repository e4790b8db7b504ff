# An outage of the object store blocked a port's conditions

**Found by** an independent model-run review of the clients' fixes.

**Symptom.** A key had an evicted event in `nl` and a recent one in the port. With the store down, its condition stayed in the outbox, as did the lines behind it.

**Cause.** The node read the country's last event of the key for its kind and log time, however old it was.

**Fix.** It skips that read if the country's next checkpoint is older than the port's last event of the key.

**Test.** `TestConditionOfPortWhileTheStoreIsDown`.

**Cost.** One more search for a key with events in both shards.

## Without a recent event in the port

**Symptom.** The condition still timed out if the key had no event in the port, or only an evicted one.

**Cause.** The node read each shard's last record of the key to tell an event from a tombstone.

**Fix.** It asks the list of tombstones instead. Log times matter only if both shards have an event, and the port's genesis, which stays local, bounds that of the port's.

**Test.** The same, and `TestConditionOfPortWithEvictedEventsInBothShards`.

**Cost.** One search in place of each such read, and up to two more reads for a key with events in both shards.

Those bounds could not order all events. [Conditions are now sums](port-position-lifts-country-hold.md), and need no event's record.
