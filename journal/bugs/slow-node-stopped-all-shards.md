# One slow node could stop all shards

**Found by** an independent model-run reading of the fix for [entries that preceded revocations](entries-preceded-missing-revocations.md). No release has it.

**Symptom.** By reading, a slow peer with more than one page of revocations could make healthy nodes answer `not_ready` for 30 s. Four runs with 4,000 revocations and a link of at most 1 Mbit/s did not show it.

**Cause.** A node took no entry from its first page of a peer until that peer's last, even if it already had every revocation on them.

**Fix.** A page states the size of the peer's pool. A node has a backlog while its own pool is smaller, whichever peer then fills it, or while the peer's pages bring unknown revocations and have successors.
That holds for every page, so it also covers a node that resumes from a pause. One peer can cause 30 s of backlog [in each hour](backlog-limit-was-never-renewed.md).

**Tests.** `TestPeerWithOnlyKnownRevocationsCausesNoBacklog`, `TestLaterPageBeginsABacklogThatAnyPeerCanEnd`, `TestSmallerPoolWithUnknownRevocationsCausesABacklog`, `TestBacklogsOfOnePeerHaveATotalLimit`.

**Cost.** A running node that falls more than one page behind a bulk revocation takes no entry until it has caught up.
