# `shard move` reported success from an unconfirmed registry

**Found by** an independent model-run review of earlier fixes.

**Symptom.** During an outage, `shard move --cancel` exited with 0 and left the move open.

**Cause.** With nothing to do by one node's old copy of the registry, the command appended nothing, so no majority checked that copy. `shard move` without flags, and with `--from`, had the same fault.

**Fix.** A majority confirms the registry before any of them reports that nothing is left to do.

**Test.** `TestShardMoveReportsNoSuccessFromAnUnconfirmedRegistry`.

**Cost.** They fail while the registry has no majority.
