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

**Why no fix is possible across shards.** Cut shard A, which has the tombstone, off from shard B after the last check. A's messages are the same whether or not B then saves a hold. So either A commits in both runs, and lifts the hold;
or A never commits such a tombstone, and no packed key of a split country can be erased; or B refuses the hold until it learns A's outcome, which is the lock. The last breaks the promise that a shard with a majority carries on, and for a customs hold.
A lease only bounds that refusal by trusting clocks, and A cannot withdraw a tombstone that a majority has stored in time.

**At feature level 1** a replica, and so the leader, may run c66c6c6, which saves the tombstone whatever the request says. A condition of the others would fork the shard. The condition of an append cannot stand in: it is on another entry,
a hold can come between the two, and the eraser may lack `append`. The only safe answer is to refuse the tombstone of a whole key, whose remedy `--remove-hold all` skips the check altogether. Once all replicas are upgraded, `upgrade finalize` is the fix.

**Tried: single erasures at level 1.** `erase` took the [last resort](busy-container-erasure-keeps-links.md) for each whole key, and `submit` refused such a tombstone. The expected failure then no longer occurred, because `submit` sent nothing.
Three other tests got that refusal in place of the hold's name. The root keys could erase no key at level 1, and nobody a container, a key with an erased event, or one that only a lost node has, except with `--remove-hold all`, which checks nothing.
Each other key would cost a read of the whole shard. So a reported race would become a routine without any check, and the change was undone.

**Rejected: a refusal beforehand.** It [works for two erasures](concurrent-erasures-lifted-a-hold.md), because the hold is known at the check. Here any container can get one afterwards, so it would refuse every packed key of a country with a port,
and at level 1 every key. Across shards, the resulting state is also that of an erasure just before the hold, which no check forbids; only a reader between the two sees the key under the hold.
