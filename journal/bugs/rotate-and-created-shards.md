# `rotate` missed a shard that a thief had created

Found by an independent model-run review of the changes to grants. The thief rotated the operator's grants away, created a port and rotated them back. `rotate --public-key` exited with 0, and the thief kept the port.

- **Cause.** Only `revoke` checked the creators of shards.
- **Fix.** Both commands run the same checks. They also name such a shard if they may not read it.
- **Test.** `TestRotateNamesAShardThatASuccessorCreated`.
- **Cost.** `rotate` with a wildcard reads the registry's grants.
