# An empty flag widened a command

- **Found by:** an independent model-run test of the operator's tools.
- **Symptom:** With an unset shell variable, `rotate --public-key ""` gave away the operator's own grant, `erase --prepare ""` erased at once, and `grant --types "" --expires ""` set no limit.
- **Cause:** Commands took an empty value for an omitted flag.
- **Fix:** Every command refuses an empty value, except that of `--after`.
- **Test:** `TestEmptyAndRepeatedTextFlagsAreRefused`.
- **Cost:** A script that passed an empty value for the default must omit the flag.
