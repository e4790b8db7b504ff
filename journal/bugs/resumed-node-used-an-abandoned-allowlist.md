# At feature level 1, a lost node that resumed used its abandoned allowlist

**Found by** a model-run review of [the allowlist's fix](allowlist-missed-a-partitioned-shard.md). No run on real processes has shown it.

**Symptom.** By reading, a paused node that a recovery had given up served readers by its old allowlist, if its shard's messages overtook its first poll of the registry.

**Cause.** A start polls the registry before it serves. A resumption did not.

**Fix.** At level 1, a node that was paused for a second or more refuses readers until one poll of the registry has ended.

**Test.** `TestAllowlistIsUnknownAfterAPauseAtTheFirstFeatureLevel`.

**Cost.** At level 1 only: `not_ready` for one round trip after such a pause, or for the poll's timeouts of 3 s if the registry's replicas are silent. A node that reaches no other history still uses its own.
