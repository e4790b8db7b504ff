# One damaged head made every later export report a fork

- **Found by:** an independent model-run test of the auditor's tools.
- **Symptom:** A run with a damaged `--head` said `invalid_head`. Later runs on that directory exited with 5, also without it.
- **Cause:** The progress file of `export` and `audit` stored the head, and a later run trusted it.
- **Fix:** The file omits heads that no majority signed. One that already has such a head must be removed.
- **Test:** `TestUnsignedKeptHeadDoesNotFailALaterAudit`.
- **Cost:** None.
