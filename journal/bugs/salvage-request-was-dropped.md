# A replica that was beyond repair was never rebuilt

- **Found by:** CI on a busy machine: `TestStoreIsSalvagedOnlyOnceAPeerHoldsAnIntactHistory` timed out.
- **Symptom:** The replica stayed at its position although both peers were healthy.
- **Cause:** The node dropped the request for a salvage if the other voters were no live majority at that moment, and only a new entry repeated it. That CI met this case is inferred from the equal status; its log shows no peer's liveness.
- **Fix:** The node checks again until the salvage is done, as it did while no peer had an intact copy.
- **Test:** `TestStoreIsSalvagedOnceAMajorityOfPeersReturns`.
- **Cost:** None.
