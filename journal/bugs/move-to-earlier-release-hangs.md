# A move to a node of an earlier release never finished

- **Found by:** an independent model-run review of 4c0ca8f, which caused it.
- **Symptom:** During a rolling upgrade, `shard move` waited for ever and named no cause.
- **Cause:** A shard whose replicas are all upgraded adds no node without support for spellings, and the operator's commands could not know that.
- **Fix:** Statuses report the node's support and the shard's need. Moves, drains and the controller choose another node, or refuse with `unsupported_version` and name the one to upgrade. An open move names it too.
- **Test:** `TestMoveChoosesNoNodeThatTheShardCannotAdd`.
- **Cost:** Two fields in `GetStatusResponse`.
- **Limit:** A node of an earlier release that waits to be added still reports `no_quorum` itself.
