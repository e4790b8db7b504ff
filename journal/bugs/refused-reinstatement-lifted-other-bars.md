# A refused reinstatement lifted the bar in the other shards

**Found by** an independent model-run test of the [refusal of reinstatements](reinstatement-hid-missed-grants.md). No release has it.

**Symptom.** `grant 'nl/*' --reinstate` failed with `unsafe_change` and printed no receipt. A plain `grant` of the key then succeeded in every shard but the refusing one.

**Cause.** Each shard was changed by itself, and the command stopped before its grants. With `--from-file`, the keys before the refused one were lifted too.

**Fix.** Nodes report that refusal when they describe the key. `Reinstate` asks every shard about every key before its first entry. After a later failure, its error names the shards that were changed.

**Test.** `TestRefusedReinstatementLiftsTheBarInNoShard`.

**Cost.** One protocol field.
