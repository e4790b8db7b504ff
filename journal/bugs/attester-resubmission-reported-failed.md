# `submit` of a saved attester's grant failed in an outage

- **Found by:** an independent model-run review of 3835745, which caused it.
- **Symptom:** Without a majority it exited with 1, although an earlier run had saved the entry.
- **Cause:** An error of the check for a second attester ended the command.
- **Fix:** Unless the check finds a second attester, its error makes every entry `unknown`.
- **Test:** `TestSubmitOfAnAttesterWithoutAMajorityIsUnknown`.
- **Cost:** The original receipt needs a majority.
