# A list flag dropped its later lines

- **Found by:** an independent model-run review of the checks of flags.
- **Symptom:** `shard create --nodes "$(cat nodes.txt)"` created one replica for three nodes.
- **Cause:** pflag reads only the first CSV record.
- **Fix:** A list with a line break between elements is refused.
- **Test:** `TestEmptyAndRepeatedTextFlagsAreRefused`.
- **Cost:** None.
