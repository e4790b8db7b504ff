# A start restored salvaged records that no peer could copy

- **Found by:** an independent model-run review of 062d3df.
- **Symptom:** After the offered loss was accepted, the shard refused reads and appends, and a second `recover` offered nothing.
- **Cause:** A start verified salvaged records only from their last checkpoint, and resolved no stub. Once restored, they escaped the check in `recover`.
- **Attempt, undone:** 0f6d223 left them set aside unless all were intact. A second review showed that two such stores then no longer repaired each other, which lost 70 receipts that had been recoverable.
- **Test:** `TestRecoverOffersThePrefixOfASalvagedStoreWithDamageBeforeItsCheckpoint` is expected to fail.
- **Open:** A last copy that opens despite a damaged record is not salvaged, so `recover` does not check it (`TestRecoverOffersThePrefixOfADamagedLastCopyWhoseStoreOpens`). No fix was attempted.
