# Two concurrent erasures lifted a hold together

**Found by** an independent model-run test of the consumers' commands, on real processes.

**Symptom.** An item was in a held container by two events. Two `erase` commands, one for each, both exited with 0, and the item lost the hold in about half of 20 rounds.

**Cause.** Each check saw the other packing. A tombstone's condition counted only later events, and a port without a predecessor had no check after the tombstone.

**Fix.** If a target's key [keeps a packing](erased-unpackings-revived-a-held-container.md) under an open hold that the erasure does not name, the condition also watches `entry.AnyTombstone`. Every tombstone in the shard then fails it, and the client checks again.
A tombstone's kind survives erasure, so all replicas agree. The admitting replica marks such a condition in the proposal, and only from feature level 4: an earlier replica would ignore it and fork.
At every level, such a tombstone gets the check after its receipt. One erasure sends them singly, so that its own tombstones fail none.

Watching the tombstones of only the deciding keys would fail less often. It needs a second kind of lookup in each replay of conditions, and the hashes of all stored spellings.

**Tests.** `TestSecondOfTwoErasuresThatTogetherLiftAHoldIsRefused`, `TestTombstoneIsRefusedForAnErasureThatFollowsItsCheck`, `TestBulkErasureBesideAHoldFailsNoConditionOfItsOwn` and `TestConditionCountsTombstonesOnlyIfItsReplicaHasSaidSo`.

**Cost.** One more byte in the condition of a Raft proposal, at feature level 4. Beside a hold, an erasure is not pipelined, and another's bulk erasure in that shard can make it fail with `condition_failed` until that ends.

**Still open.** Before feature level 4, and across shards, the loss is only reported (`TestErasureThatFollowsACheckIsReportedBeforeFeatureLevel4`).
An order between the tombstones of two shards needs a lock in both. Below level 4 a replica of an earlier release would ignore the condition, and an event cannot stand in for the tombstone, since an eraser may lack `append`.
