# Wildcards omitted shards

**Found by** an independent model-run test of the registry.

**Symptom.** With a stale seed, or without a majority of the registry, `erase`, `revoke`, `audit` and `history` of `'nl/*'`
skipped a shard and exited with 0, and `append NLAMS` wrote to `nl`.

**Cause.** The client discarded whether a majority had confirmed the registry's head. Any copy proves that a shard exists, but
only a confirmed one that none is missing.

**Fix.** A wildcard, a port's routing and `unknown_shard` need a confirmed registry, and otherwise fail with `no_quorum`. The
commands that include the registry must also work in an outage, so they cover the known shards first and then fail, unless the
list is confirmed by then. A view starts with the known shards and adds the others as it adds new ones.

**Tests.** `TestWildcardAndPortRoutingFailWithoutAConfirmedRegistry`, `TestUnconfirmedRegistryDoesNotProveThatAShardIsAbsent`.

**Cost.** Without a majority of the registry, commands must name their shards, and a port without a shard must name its country's.
