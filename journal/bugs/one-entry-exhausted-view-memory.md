# One entry exhausted a view's memory

- **Found by:** an independent model-run stress test.
- **Symptom:** One entry of 1,000 events on a row of 1 MB made every view exit, again at each restart.
- **Cause:** Staging kept a copy of the state for each event until the entry's end.
- **Fix:** A further change of a staged row overwrites its copy, whose capacity doubles as needed.
- **Test:** `TestRepeatedChangesOfOneRowTakeBoundedMemory`.
- **Cost:** None.
