# A program raises the feature level while older nodes run

**Found by** an independent model-run review of the code, and shown on processes by a second one.

**Symptom.** `Client.Configure` with `SetFeatureLevel` was saved while two nodes ran c66c6c60ddc0. They could not read the registry any more, and served events outside a later allowlist.

**Cause.** Only `upgrade finalize` asked the nodes.

**Fix.** The replica that admits the entry asks every node of its registry state. An older node gives `unsafe_change`, and a silent one `not_ready`. The answer holds for one position of the registry.
The command keeps its own check, through the same function, since a node of an earlier release may take the entry.

**Test.** `TestNodesRefuseAFeatureLevelThatANodeMayNotSupport`.

**Cost.** The client sends that entry twice.
