# A port never opened after the creator's grant was pruned

**Found by** an independent model-run test of authority and ports, on 9733fbdfae7e.

**Symptom.** The root keys granted a second operator and revoked the first. After the next checkpoint, `shard create` saved
its split, and the import failed for good with `invalid_inheritance`. The port's writers got `port_pending`, and every command on `'nl/*'` failed.

**Cause.** A port inherits the country's genesis for its root keys, and that record also creates the creator's grant. The end of
the import compares the grants with the checkpoint's tree, from which the creator had been pruned. The property test of imports never revoked grant 1.

**Fix.** The builder gives such a genesis `revoked_at` 1, a position that no revocation has. Both verifiers then omit the creator from
the tree, and the end of the import removes it like any revoked grant. A false mark changes the tree's root, so it is refused.

No sequence of entries that 9733fbdfae7e accepts gives that tree, so the fix is a new verdict, and nodes propose the record only at feature
level 3. Below that level, `shard create` refuses before its registry entry unless grant 1 is live. If the grant ends after that check, or
the previous release left the port pending, `status` names `upgrade finalize`, after which the nodes finish the import.

`IsUpgraded` meant "any later entry raised the level", and starts the backfill of flattened copies and the scan of spellings. It now means "raised from level 1", so that
level 3 starts neither in a country that began at level 2.

**Tests.** `TestPortInheritsExactlyTheCountrysLiveAuthority` now revokes grant 1 too. `test/split/pruned_creator_test.go` has the three cases on real
processes, `pruned_creator_logs` of the port vectors covers TypeScript, and `TestLaterLevelsLeaveIsUpgradedUnchanged` the registry.

**Cost.** Feature level 3, which locks out programs of 9733fbdfae7e once it is finalized. At level 2, an operator that does not hold grant 1 reads the country's state from its last checkpoint, and needs `read` for that.
