# A lost node replaced the recovered registry

- **Found by:** an independent model-run review of earlier fixes.
- **Symptom:** After a restore and `recover --lost-node`, that node started with its disk. Then `network set` succeeded without effect, and a new shard was unknown.
- **Cause:** The recovered registry was a prefix of the lost node's copy, whose head a majority had signed. The other nodes extended their copies from it.
- **Fix:** `recover` appends a checkpoint after it resumes the registry with `--lost-node`. The abandoned records then fail verification, and only the lost node reports `registry_fork`.
- **Test:** `TestLostNodeDoesNotReplaceTheRecoveredRegistry`.
- **Cost:** One record in the registry.
- **Limits:** The lost node must stay stopped until `recover` ends. If the command is interrupted before the checkpoint, a second run leaves the registry alone; `chainlog checkpoint` appends it. With a node's key, none is appended to a registry that ends with one.
