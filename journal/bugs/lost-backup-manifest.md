# A lost `backup.json` blocked a restore

- **Found by:** an independent model-run test of the operator's tools.
- **Symptom:** `restore` refused an intact backup without that file, or with a flipped bit in its version.
- **Cause:** Only a manifest that did not decode was repaired.
- **Fix:** A lost one is repaired too. Another version may be a later release's, so that error says to remove the file if it is not.
- **Test:** `TestOpenRepairsALostManifestOnlyForTheStoredRegistry`.
- **Cost:** None.
