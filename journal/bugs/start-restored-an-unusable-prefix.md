# A start restored salvaged records that no peer could copy

- **Found by:** an independent model-run review of 062d3df.
- **Symptom:** After the offered loss was accepted, the shard refused reads and appends, and a second `recover` offered nothing.
- **Cause:** A start verified salvaged records only from their last checkpoint, and resolved no stub. Once restored, they escaped the check in `recover`. So did a store that opened despite a damaged record.
- **Attempt, undone:** 0f6d223 left them set aside unless all were intact. A second review showed that two such stores then no longer repaired each other, which lost 70 receipts that had been recoverable.
- **Fix:** `recover` reads the records that no peer has applied, and repairs them. If one stays damaged, it refuses and names the intact prefix. Once that loss is accepted and all other checks pass, the node salvages the replica and continues there. If empty replicas can start from a later checkpoint, the operator may keep the whole log instead.
- **Tests:** `TestRecoverOffersThePrefixOfASalvagedStoreWithDamageBeforeItsCheckpoint`, `TestRecoverOffersThePrefixOfADamagedLastCopyWhoseStoreOpens`, `TestRefusedRecoverKeepsADamagedLastCopyForABackupToRepair`, `TestRecoverCanKeepALongLogWithDamageBeforeItsCheckpoint`.
- **Cost:** If all peers are empty, each `recover` first reads the shard's whole local history.
