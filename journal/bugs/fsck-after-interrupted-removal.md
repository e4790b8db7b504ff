# `fsck` reported an interrupted creation or removal as damage

- **Found by:** a model-run review of `fsck`.
- **Symptom:** After a kill while the node created or deleted a replica, `fsck` reported a missing `state`.
- **Cause:** Every directory counted as a store. A removal deleted the state files first, so its remains looked like a store that had lost them.
- **Fix:** A removal renames the state files to the marker `removed`, which needs no space. `fsck` skips a directory with that marker, or without a log and a state. A replica of the write-ahead log must still have a store.
- **Tests:** `TestCheckAcceptsAStoreWhoseCreationWasInterrupted`; `TestCrashDuringCreationOrRemovalLeavesNoDamage` crashes at every write.
- **Cost:** One more file name. A removal that an earlier release began is still reported until the next start.
