# Writers kept a route to a shard that was lost, or that their port had left

**Found by** independent model-run tests of writers and of clients, on 9733fbdfae7e.

**Symptoms.**

- A restore lost a port, which then opened again. A running Go Writer failed until it was restarted, and the TypeScript client got `invalid_signature` and `invalid_head`.
- A port opened while its writer was idle, and the country's shard then lost its majority. Both clients kept waiting for that shard.
- The proxy answered 503 to every keyed, conditional request for a port without a shard, and 404 for a port that only a lagging node lacked.

**Cause.** Each kept a shard's ID, route or refusal without comparing it with the present registry.

**Fix.** When a recovery replaces its registry, the Go client drops all that it holds for each shard whose ID has changed or gone. A Writer of such a shard routes again, and signs
its events again; entries of other kinds name lost positions, and fail. `invalid_signature` makes it check the registry first. After a failure in the country's
shard it moves to an open port once each numbered entry has its result. An unknown one then precedes the split or is never saved, so the order holds.
The TypeScript writer follows the same rules, and its client refreshes the registry before it reports that all replicas are faulty.
The proxy resolves a condition only for an open port. A node's `unknown_shard` for a shard that the registry lists is now `unavailable`.

An independent model-run test of that fix paused all nodes of the country's shard. An expired entry then stayed in flight on the silent connection, which kept the Go Writer from changing its shard.
It now closes a stalled connection once no other replica answers and each numbered entry has its result (`TestIdleWriterLeavesASilentCountryShardForItsOpenPort`).

**Tests.** `test/split/stale_route_test.go`, `stale_route.test.ts`, `TestProxySavesAKeyedConditionOfAPortWithoutAShard` and `TestNodeThatLacksARegisteredShardIsUnavailable`.

**Cost.** After a failure in the country's shard, a writer asks the port whether it is open. The append that meets the failure still fails.
