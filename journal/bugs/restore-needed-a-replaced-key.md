# A restore needed a replaced operator key

- **Found by:** an independent model-run test of the operator's tools.
- **Symptom:** A backup from before a rotation of the operator's key restored, but `recover` refused every key that still existed.
- **Cause:** It needed `configure` in the restored registry, which can grant nothing before its recovery.
- **Fix:** A node also accepts its own key, whose holder controls that replica anyway. One root key is not accepted, since it is below the threshold.
- **Tests:** `TestCountryResumesFromABackupThatPredatesTheOperatorKey`, `TestNodeKeyStartsNoRecoveryOnAnotherNode`.
- **Cost:** None.
