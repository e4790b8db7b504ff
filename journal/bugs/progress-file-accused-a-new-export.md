# A progress file made an intact export fail as truncated

- **Found by:** an independent model-run test of the operator's tools.
- **Symptom:** `audit --export --progress-file` of a new export exited with 5, naming a page as missing.
- **Cause:** The audit resumed inside a page, and the export's reader opened only a page that starts at the requested position.
- **Fix:** It reads the page that has the position, and skips its earlier records.
- **Test:** `TestProgressFileResumesInsideAPageOfAnotherExport`.
- **Cost:** None.
