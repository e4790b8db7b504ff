# A lost node replaced the recovered registry

- **Found by:** an independent model-run review of earlier fixes.
- **Symptom:** After a restore and `recover --lost-node`, that node started with its disk. Then `network set` succeeded without effect, and a new shard was unknown. Restoring one node from a backup of the abandoned history had the same effect.
- **Cause:** The recovered registry was a prefix of the lost node's copy, whose head a majority had signed. The other nodes extended their copies from it.
- **Attempt, undone:** In 01a4e1d, `recover --lost-node` appended a checkpoint, so that the abandoned records no longer verified. A further review showed that this forked the registry
  from the newer backup that a refused `recover` asks for, and that `status` then advised new disks for every healthy node. Clients still took the lost node's copy, so `erase 'nl/*'` omitted a shard.
- **Fix:** Before it serves, a node compares its copy with the registry's replicas. If a majority confirms a head that lacks its records, it withholds the copy from nodes and clients alike, and reports `registry_withheld`.
  It serves it again once those replicas are emptied or hold it. A first version made `recover` of a data shard wait for the withheld copy, which blocked a restore from a newer backup.
- **Tests:** Those in `test/recover_registry_fork_test.go`.
- **Cost:** A start makes two or three requests to each replica of the registry. It takes 3 s longer if a majority is silent, and 4.5 s if a majority lags and has no leader.
- **Still open:** A node that gets no such confirmation at its start serves its copy. It cannot tell that from the loss of the registry's replicas, in which `recover` needs the copy.
  `TestLostNodeThatStartsFirstDoesNotServeTheAbandonedRegistry` is an expected failure.
