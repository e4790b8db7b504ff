# A damaged `state` file kept a node with a full disk from starting

- **Found by:** a model's review of the code.
- **Symptom:** With a damaged `state` of the registry's copy, no free space and no ballast, the node exited although `state.copy` was intact.
- **Cause:** The repair writes both files again. Only a damaged `state.copy` had a way around a full disk.
- **Fix:** Without space, `state.copy` is renamed to `state`. The next sync or start writes the copy.
- **Test:** `TestNodeStartsWithDamagedStateFilesOnAFullDisk`.
- **Cost:** None.
