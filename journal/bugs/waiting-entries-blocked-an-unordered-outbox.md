# Entries that waited for a grant blocked the proxy's other requests

**Found by** independent model-run tests of writers and of clients, on 9733fbdfae7e.

**Symptoms.** Every keyed request of an allowed type got 503:

- behind 2,500 requests that waited for a grant;
- behind one request whose type no known grant allowed, while the port's country shard had no majority.

**Cause.** An upload moved one waiting entry at a time, each with a read of the queue, a state query and a sync. And only `type_not_allowed` counted as waiting, not the `unavailable` of an unknown acceptance.

**Fix.** `passWaitingEntries` moves all leading entries that wait for either reason in one transaction, and signs the following ones with the same state.

**Test.** `TestUnorderedUploadPassesAllWaitingEntriesWithOneStateQuery`.

**Cost.** None. Each upload still reads the waiting entries.
