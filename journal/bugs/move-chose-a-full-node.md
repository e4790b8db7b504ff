# A move chose a node with a full disk

- **Found by:** an independent model-run test of the operator's tools.
- **Symptom:** `controller` moved the registry to a spare that reported `disk_full`.
- **Cause:** Placement asked only whether a node answered.
- **Fix:** Every command that places a replica skips such a node, and refuses it by name.
- **Test:** `TestMoveChoosesNoNodeWithAFullDisk`.
- **Cost:** `shard create` needs enough nodes with free space.
