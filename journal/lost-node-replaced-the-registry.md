# A lost node replaced the recovered registry

- **Found by:** an independent model-run review of earlier fixes.
- **Symptom:** After a restore and `recover --lost-node`, that node started with its disk. Then `network set` succeeded without effect, and a new shard was unknown.
- **Cause:** The recovered registry was a prefix of the lost node's copy, whose head a majority had signed. The other nodes extended their copies from it.
- **Attempt, undone:** In 01a4e1d, `recover --lost-node` appended a checkpoint, so that the abandoned records no longer verified. A further review showed that this forked the registry
  from the newer backup that a refused `recover` asks for, and that `status` then advised new disks for every healthy node. Clients still took the lost node's copy, so `erase 'nl/*'` omitted a shard.
- **Untried:** Extending a copy only to a head that a majority of the registry's replicas holds.
- **Test:** `TestLostNodeDoesNotReplaceTheRecoveredRegistry`, an expected failure.
