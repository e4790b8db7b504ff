# A peer's limit on backlogs was never renewed

**Found by** an independent model-run reading of the fix for [a slow node](slow-node-stopped-all-shards.md). No release has it.

**Symptom.** By reading, once a peer's backlogs had added up to 30 s in a process's lifetime, the node took entries while that peer's pages showed missing revocations.

**Cause.** The limit was against a faulty peer, and had no period.

**Fix.** It is 30 s in each hour. A backlog that never ends gets no renewal.

**Test.** `TestLimitOfBacklogsIsRenewed`.

**Cost.** A faulty peer that misstates the size of its pool can cause `not_ready` for 30 s in each hour.

**A page of known revocations.** Such a page from a pool that was not larger began no backlog, although a later page had unknown ones. The first page now lists an 8-byte fingerprint of each later revocation,
and the node has a backlog until it has those from any peer. `TestEntriesWaitForTheSecondPageOfASmallerPool` shows it. It adds two fields to `ListRevocations`, and about 4% to one transfer of a pool. A peer of an earlier release lists none.

**No fix for the rest.** The limit trades two faults. Until a revocation arrives, a slow peer that has it sends the same bytes as a faulty peer that only claims it, and fingerprints are claims too.
Any wait for the first is an outage by the second, and any bound on that outage admits entries before the first has finished. Counting only pages with new revocations does not help, since any key can sign one.
`TestPeerThatMisstatesItsPoolSizeStopsNoShard` and `TestEntriesWaitForASlowPeerBeyondTheLimitOfBacklogs` are the expected failures.

A model-run review proposed to ask that peer for just the keys of an entry's grant. That was not built. It would put a call to the slow or faulty peer before each grant's first entry, which again needs a timeout after which entries are taken.
A faulty node could then delay new writers in place of refusing all, and a slow one would have to answer within that timeout. It narrows both cases and removes neither.
