# A damaged genesis and first row lost the last copy

- **Found by:** an independent model-run review of the changes to `recover`.
- **Symptom:** `recover` offered position 0, although the registry held the genesis and all other frames were intact.
- **Cause:** The rebuilt genesis needed the chain hash in its row, and neither the row nor the frame located the second frame.
- **Fix:** Without that row, the length of the registry's entry locates the timestamp. The next frame is searched by its checksum, and the repair checks both against the next intact row. A damaged timestamp still defeats this.
- **Test:** `TestRecoverRebuildsTheGenesisAndItsRow`.
- **Cost:** None.
