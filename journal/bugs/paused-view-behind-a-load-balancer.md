# A paused view behind a load balancer failed reads

**Found by** an independent model-run test, with real processes behind a round-robin TCP load balancer.

**Symptom.** With one paused and one current view at an address, `get`, `holdings`, the proxy and `viewclient` failed after the timeout and 2 s more, with "canceled: context canceled; start one with 'chainlog view'".
A view of 8709d7a4 in place of the paused one failed reads at once with `unsupported_version`.

**Cause.** The [second pass](../decisions/reads-that-move.md), which has its own connection, waited for the end of the first, and did not follow a refused version.

**Fix.** It also starts after a refused version, and once the first connection has received nothing for 1 s. Reads past the paused view then took 1.3 s. A timeout's error now says what it is.
The cost is one more request for a call that takes over 1.3 s on an otherwise idle connection.

**Limit.** An address has two connections. If the load balancer gives both to unusable views, reads fail until those connections expire, within 10 s.

**Tests.** `TestSecondPassStartsOnceAnAddressIsSilent`, `TestSecondPassFollowsAViewOfAnotherVersion`.
