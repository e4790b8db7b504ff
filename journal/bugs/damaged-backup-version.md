# A damaged version in `backup.json` blocked a restore

- **Found by:** an independent model-run test of the operator's tools.
- **Symptom:** With one flipped bit in that digit, `restore` and `backup` refused an intact backup as a later release's.
- **Cause:** Nothing else in the file told a later format from damage.
- **Fix:** A format after 1 must repeat its number in `version_copy`. No release has written one, so any other version is damage, and is repaired.
- **Tests:** `TestOpenRepairsADamagedManifestVersion` and `TestOpenLeavesTheManifestOfALaterFormatUnchanged`.
- **Cost:** None.
