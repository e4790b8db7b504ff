# Proved facts reused a published feature level

**Found by** an independent model-run test of imports and upgrades, on real processes.

**Symptom.** In a rolling upgrade from 6ee425e9, `shard create` forked the registry: upgraded replicas gave its entry a position, and the others could not decode it.
Clients of 6ee425e9 were admitted and misread the registry. `status --wait` failed with `backfill_pending` after the first node, since the earlier leader never appends that entry.

**Cause.** `FeatureLevelProvedFacts` was an alias of level 3, which 6ee425e9 had already published, so no gate separated the two formats.

**Fix.** Proved facts are level 4. One `upgrade finalize` reaches it from any level. The other additions since 6ee425e9 need no level: upgraded nodes check `hold_keys` at every level, and level 4 excludes the nodes that do not.

The `fsck` of 6ee425e9 also called a backup with change 17 damaged, and its `restore` omitted the port. Backups now have version 3, which it refuses (`TestLevel3ReleaseRefusesNewFormats`).

**A gap that the same test found by reading.** Only the command put change 17 in a genesis, so a Go caller, or a `shard create` that overlapped `upgrade finalize`, could create an unproved port. Nodes at level 4 now refuse that.
It is a rule of admission, so an entry that was admitted just before the level applied can still follow it. That shard gets a final backfill like an older one.

**Tests.** `TestLevel3ReleaseUpgradesOneNodeAtATimeUnderLoad` and `TestNodesRequireProvedFactsOfANewShardFromTheirFeatureLevel`.

**Cost.** A country at level 3 needs another `upgrade finalize`, and its clients an upgrade. New proofs and exports have version 4. The registry in `proved_facts_vectors.json` changed with the level.
