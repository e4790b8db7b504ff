# A start restored salvaged records that no peer could copy

- **Found by:** an independent model-run review of 062d3df.
- **Symptom:** After the offered loss was accepted, the shard refused reads and appends, and a second `recover` offered nothing.
- **Cause:** A start verified salvaged records only from their last checkpoint, and resolved no stub. Once restored, they escaped the check in `recover`.
- **Fix:** In a shard with several replicas, they stay set aside unless all are intact and hold the tombstones of their stubs.
- **Test:** `TestStartRestoresNoSalvagedRecordsWithDamageBeforeTheirCheckpoint`.
- **Cost:** A start that salvages a store reads all its local records. Two salvaged stores that are both damaged only before their checkpoints now stay set aside, and cannot repair each other.
- **Open:** A last copy that opens despite a damaged record is not salvaged, so `recover` does not check it (`TestRecoverOffersThePrefixOfADamagedLastCopyWhoseStoreOpens`). No fix was attempted.
