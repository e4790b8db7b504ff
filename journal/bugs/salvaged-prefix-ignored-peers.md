# `recover` offered a loss that a peer could prevent

- **Found by:** an independent model-run review of 062d3df, which caused it.
- **Symptom:** A salvaged store was damaged at positions 22 and 78, and a peer held 1 to 41. `recover` offered 21, not 77.
- **Cause:** The prefix ended at the first locally damaged record.
- **Fix:** `recover` first repairs the salvaged records from the live peers.
- **Test:** `TestRecoverRepairsSalvagedRecordsFromALaggingPeer`, `TestRecoverLosesNothingIfAPeerRepairsAllSalvagedRecords`.
- **Cost:** One more scan of the salvaged records, and a segment rewrite for each damaged range.
- **Second cause:** Peers served no salvaged records, so two salvaged stores did not repair each other. They now serve them to a repair, which checks them against its own chain hashes (`TestRecoverCombinesTheRecordsOfTwoSalvagedStores`).
