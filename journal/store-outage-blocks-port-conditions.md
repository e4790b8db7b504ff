# An outage of the object store blocked a port's conditions

**Found by** an independent model-run review of the clients' fixes.

**Symptom.** A key had an evicted event in `nl` and a recent one in the port. With the store down, its condition stayed in the outbox, as did the lines behind it.

**Cause.** The node read the country's last event of the key for its kind and log time, however old it was.

**Fix.** It skips that read if the country's next checkpoint is older than the port's last event of the key.

**Test.** `TestConditionOfPortWhileTheStoreIsDown`.

**Cost.** One more search for a key with events in both shards.

**Open.** Without such an event in the port, the condition still needs the evicted record: position lists have no log times, and do not tell events from tombstones.
Skipping the check would let a release lift an unseen hold. The same test shows it.
