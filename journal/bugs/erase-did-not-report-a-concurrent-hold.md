# `erase` lifts a concurrent hold without a report

**Found by** a model's review of the check for holds. The first case was a known issue.

**Symptoms.** The command exited with 0, and a shipment lost its container's hold, if

- at feature level 1, it was packed between the last check and the tombstone;
- a port opened during the erasure of its country's shard, and the container got the hold there.

**Causes.** The check after the receipt read the packing as a stub, and took it for one that never counted. The list of covered shards was made once, and a country's shard without ports needed no second check.

**Fix.** The check counts the stubs that cite its own tombstone, and reports any that is no hold or release. Each check lists the ports again, and a country's shard always gets the checks before and after a tombstone.

**Tests.** `TestSubmitReportsAConcurrentPackingAtTheFirstFeatureLevel` and `TestTombstoneIsRefusedForAHoldInAPortThatOpensAfterItsPlan`.

**Cost.** At level 1, the erasure of a key that gets any event in that interval exits with 3. In a country's shard, tombstones of held or packed keys are not pipelined, and each of their checks asks the registry.

**Still open.** The hold is reported, but lifted (`TestTombstoneIsRefusedForAConcurrentHoldAtTheFirstFeatureLevel`). At level 1 a replica of c66c6c6 would ignore a condition, and fork.
Two shards have no common order, so the replicas that commit the tombstone cannot know of the hold. Only a lock on the key in every other shard could tell them, which is a new protocol.
