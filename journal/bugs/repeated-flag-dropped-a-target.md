# A repeated flag dropped a target

- **Found by:** an independent model-run test of the operator's tools.
- **Symptom:** `revoke --public-key A --public-key B` exited with 0 and left A live.
- **Cause:** Only numeric flags refused a second value.
- **Fix:** So does each command's own string flag. A later global flag, such as `--config`, still overrides an earlier one.
- **Test:** `TestEmptyAndRepeatedTextFlagsAreRefused`.
- **Cost:** None.
