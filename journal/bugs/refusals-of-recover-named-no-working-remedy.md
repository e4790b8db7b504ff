# Two refusals of recover named no working remedy

**Found by** independent model-run tests of recoveries and of ports.

**Symptom.** The backup was restored on a node that the last, damaged copy of the registry had removed. `recover` offered only the loss of the later records, which another replica keeps.
For a running node with `replica_not_open`, it advised `--lost-node`, and with that flag it timed out and advised only a repeat.

**Cause.** The node with the damaged copy refuses a removed node, as it must. A recovery awaits every live node of the shard, even a named one, since that may still lead or vote.

**Fix.** The first refusal says to stop that node and restore on another replica. The other two say to stop the node that cannot open its replica.

**Test.** `TestRefusalOnARemovedNodeNamesAnotherReplicaOfTheRegistry` follows the first remedy. The other two messages have no test.

**Cost.** None.
