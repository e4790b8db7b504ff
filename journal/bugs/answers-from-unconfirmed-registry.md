# Commands answered from an unconfirmed registry

**Found by** a model-run review of the fix for wildcards that omitted shards.

**Symptom.** Without a majority of the registry, `network show` and `witness list` printed an old copy and exited with 0. `status`
omitted a shard without saying so, or called it unknown. The TypeScript client took old copies as proof of `unknown_shard`.

**Cause.** They used the longest copy that a reachable node had.

**Fix.** `network show`, the `witness` commands and each `unknown_shard` need a confirmed registry, or fail with `no_quorum`. `status`
and `view` must work during an outage, so they say that the list may be incomplete: `status --check` fails then, and a view adds the
other shards when it learns of them.

**Test.** `TestWildcardAndPortRoutingFailWithoutAConfirmedRegistry` and TypeScript's `refusals.test.ts`. The view's log line has no
test.

**Cost.** `network show` and the `witness` commands need a majority of the registry.
