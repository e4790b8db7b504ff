# A replaced key kept its grant in a new port

- **Found by:** an independent model-run test of the operator's tools.
- **Symptom:** `rotate` replaced a stolen key during `shard create`, and the stolen key rotated its copy to a third key. Both commands exited with 0, and the third key could append.
- **Cause:** The copy counted as corrected once the replaced key no longer held it.
- **Fix:** The correction also rotates a copy that the replaced key, or a key that it chose, has rotated.
- **Test:** `TestCopyOverridesARotationByAReplacedKey`.
- **Cost:** After a concurrent rotation, the copy reads the destination's grant entries.
