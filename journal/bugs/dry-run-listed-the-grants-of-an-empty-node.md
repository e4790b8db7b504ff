# A dry run listed the grants of an empty node

- **Found by:** an independent model-run review of the changes to `recover`.
- **Symptom:** With the key of an empty node, `recover --dry-run` printed "0 grants to review", although the restored node had two.
- **Cause:** A node key selects its own replica, whatever the others hold. No release has this.
- **Fix:** The dry run fails and names the more advanced node.
- **Test:** `TestCountryResumesFromABackupThatPredatesTheOperatorKey`.
- **Cost:** None.
