# One wrong clock changed a grant's liveness

Found by independent model-run tests of clients, audits and the registry. With one node's clock ahead, `revoke` skipped a live grant and writers got `grant_expired`. A node whose clock was behind served an expired reader.

- **Cause.** Nodes, relays, views, `grants` and `shard create` each compared an expiry with their own clock.
- **Fix.** The rounds that bound staleness also carry the nodes' clocks, and each process follows their lower median on its monotonic clock. A key's list of grants omits one only by a committed timestamp. `shard create` and the review before a recovery use the time of the last entry. Until a majority has answered, a node still uses its own clock for the registry's `configure` permission, so that recovery works.
- **Test.** `TestNoProcessJudgesExpiryByItsOwnClock` and `TestTimeFollowsAMajorityOfTheReplicasClocks`.
- **Cost.** A field in `GetPositionsResponse`; every node also polls the registry's replicas; one empty proposal for a query about a grant that has expired on an idle shard.
