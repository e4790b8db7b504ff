# `export` overwrote a contradicting history

- **Found by:** an independent model-run test of the operator's tools.
- **Symptom:** After `.progress.json` was removed, as an error advises, a rerun passed a rewritten log and replaced the earlier records and head.
- **Cause:** Earlier heads came only from the progress file.
- **Fix:** Without them, the log must extend the head in `export.json` before any page is written.
- **Test:** `TestExportWithoutItsProgressFileKeepsAContradictingHistory`.
- **Cost:** One consistency proof. Such a rerun refuses a damaged `export.json` until it is removed.
