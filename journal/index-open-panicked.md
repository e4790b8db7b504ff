# An I/O error at a start ended the node with a panic

- **Found by:** an independent model-run recorded check of the promises.
- **Symptom:** A failed sync of `storage/index`, or a failed rename in it, printed a Go panic in place of an error.
- **Cause:** Pebble panics after a failed sync of its directory, also in a background flush, and sometimes in the cleanup of a failed `Open`.
- **Fix:** A failed rename or sync of the directory is recorded and does not return to Pebble. Hiding the error would let it delete files that are still needed. A panic of `Open` becomes its error; that alone did not fix the flush, and no test shows it.
- **Test:** `TestFailedOperationAtOpenCausesNoPanic`.
- **Cost:** None.
