# A hold from before a port's opening needed the object store

**Found by** an independent model-run test of the clients; it was a known issue.

**Symptom.** With the store down, `get` in a port failed for a shipment with an evicted hold in the country's shard.

**Cause.** If a port could have released the hold, `ResolveHold` read the key's history in the country's shard from the hold on.

**Fix.** It reads the ports first. In the country's shard it starts at the first record that can change the result: the first event of another spelling, or the first after the split of a port that has released the hold.

**Test.** `TestHoldFromBeforeAPortsOpeningResolvesWhileTheStoreIsDown` was an expected failure. It now asserts an open, a released and a reopened hold.

**Cost.** The ports are read one after another. The key's events in the port, and those named above, are still read: only a record has an event's type.
