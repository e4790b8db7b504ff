# `shard rebalance` planned a move that it then refused

**Found by** a model-run review of the guards against nodes without the object store.

**Symptom.** With such a node in the country, `shard rebalance` stopped at its first move there, and skipped the others.

**Cause.** The planner knew only failure domains, and the move also checks the node's stores and feature level.

**Fix.** The planner makes the move's own check.

**Test.** `TestRebalancePlansNoMoveToANodeWithoutTheObjectStore`.

**Cost.** Such a node stays empty without a message from this command.
