# A damaged store cost more than its damaged records

**Found by** model-run reviews of the recovery from damage to every replica.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| With every replica's `state` damaged, the shard resumed only with an accepted loss, although no record was lost. | Only that file tied the records to the Raft log. The segments cannot show that their end is complete. | Each sync also writes `state.copy`. A start repairs either file from the other. | `TestRecoverNeedsNoAcceptedLossWhenOnlyStateFilesAreDamaged` |
| If a store did not open and a record after its last checkpoint was damaged, `recover` offered only position 0. | Salvaged records were used only if all of them verified. | `recover` names the last position that verifies, and continues there once that loss is accepted. | `TestRecoverContinuesFromTheIntactPrefixOfAStoreThatDoesNotOpen` |

**Cost.** One more file and `fsync` for each sync of a store, which no receipt waits for.

**Limit.** Records after a damaged one cannot be used, since their verdicts depend on it. Nor can those of an unfinished backfill, without the history before them.
