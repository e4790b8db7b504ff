# An earlier release replays a newer write-ahead log into another history

**Found by** an independent model-run test of upgrades.

**Symptom.** Nodes that were killed within seconds of `upgrade finalize` and started with c66c6c60ddc0 skipped the entries of feature level 2, renumbered the later ones and signed that history. All 10 receipts were invalid afterwards.
A rollback before `finalize` left erased content under `tails/`, and hid the packed checkpoint states. The same release called intact proofs, exports and backups tampered with or damaged.

**Cause.** Release 9733fbdfae7e changed what these files can hold, and raised none of their versions.

**Fix.**

| Format | Version | Written |
|---|---|---|
| Write-ahead log | 4 | Always. A start on an earlier log syncs one batch before any replica opens. |
| A shard's `state` | 3 | Always. It protects a directory without a log, and the node's copy of the registry. |
| `backup.json` | 2 | Before `backup` changes anything. `restore` leaves an intact one alone. |
| Proofs, receipts, histories, fork evidence, exports | the registry's feature level | So a further level needs no further change. Version 1 stays valid at every level. |
| Outbox | 2 | At the first open. The queue moves into a nested bucket, which copies no entry. |

Raising the log's version only at the first entry of a new level would have kept a rollback possible, but each file that a release adds at the old level would need its own gate. Two such gates were missing.

**Tests.** `TestFirstReleaseRefusesNewFormats`, `TestPreviousReleaseRefusesNewFormats` and `TestLatestReleaseRefusesNewFormats` run each release on each format. `TestFileHasTheVersionOfItsRegistrysFeatureLevel` covers the rule for files.
The case that first showed the bug was repeated with feature level 3 after `finalize` in place of 2, and otherwise unchanged.

**Cost.** No downgrade of a node, a backup or an outbox, even before `finalize`. Release 9733fbdfae7e refuses the proofs that this version writes at level 2, although it could check them.
