# A peer's limit on backlogs was never renewed

**Found by** an independent model-run reading of the fix for [a slow node](slow-node-stopped-all-shards.md). No release has it.

**Symptom.** By reading, once a peer's backlogs had added up to 30 s in a process's lifetime, the node took entries while that peer's pages showed missing revocations.

**Cause.** The limit was against a faulty peer, and had no period.

**Fix.** It is 30 s in each hour. A backlog that never ends gets no renewal.

**Test.** `TestLimitOfBacklogsIsRenewed`.

**Cost.** A faulty peer that misstates the size of its pool can cause `not_ready` for 30 s in each hour.

**Still open.** The limit trades two faults, since a node cannot tell a slow peer from one that misstates its size: `TestPeerThatMisstatesItsPoolSizeStopsNoShard` and `TestEntriesWaitForASlowPeerBeyondTheLimitOfBacklogs`.
`TestEntriesWaitForTheSecondPageOfASmallerPool` shows the page of known revocations. Waiting for that page's successors would bring back the slow node's outage. A fix needs a peer to send only what the other lacks, which was not attempted.
