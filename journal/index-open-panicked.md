# An I/O error at a start ended the node with a panic

- **Found by:** an independent model-run recorded check of the promises.
- **Symptom:** A failed sync of `storage/index`, or a failed rename in it, printed a Go panic in place of an error.
- **Cause:** Pebble panics in `Open` in those cases.
- **Fix:** The panic becomes the error of that call.
- **Test:** `TestFailedSyncOfTheDirectoryAtOpenIsAnError`.
- **Cost:** None.
