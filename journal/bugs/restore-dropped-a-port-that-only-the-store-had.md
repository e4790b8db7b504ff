# A restore dropped a port that the stored registry lacked

**Found by** an independent model-run test of the operator's tools.

**Symptom.** A new port's chunks reached the store before the registry's, and all disks were lost. `restore --from-store` and `recover` exited with 0, and gave up its 100 stored receipts without naming it.

**Cause.** Both looked only for the shards that the registry lists.

**Fix.** The choice of a registry's history also lists the store's shards. One that the chosen registry lacks, by name and ID, shows that a longer registry existed, so both commands name it and need `--accept-loss-after` for the registry.
The receipts cannot be kept, because only that longer registry has the port's genesis and replica set. Holding back a port's chunks until the registry is stored would lose the same receipts, and leave no trace.

**Test.** `TestRestoreAndRecoverNameAStoredPortThatTheStoredRegistryLacks`.

**Cost.** One listing of the store. Objects that an earlier recovery abandoned, which `status` reports as `object_unknown`, cause the same refusal until they are moved away.
