# Two concurrent erasures lifted a hold together

**Found by** an independent model-run test of the consumers' commands, on real processes.

**Symptom.** An item was in a held container by two events. Two `erase` commands, one for each, both exited with 0, and the item lost the hold in about half of 20 rounds.

**Cause.** Each check saw the other packing. A tombstone's condition counted only later events, and a port without a predecessor had no check after the tombstone.

**First fix.** If a target's key [keeps a packing](erased-unpackings-revived-a-held-container.md) under an open hold that the erasure does not name, the condition also watches `entry.AnyTombstone`. Every tombstone in the shard then fails it, and the client checks again.
A tombstone's kind survives erasure, so all replicas agree. The admitting replica marks such a condition in the proposal, and only from feature level 4: an earlier replica would ignore it and fork.
At every level, such a tombstone gets the check after its receipt. One erasure sends them singly, so that its own tombstones fail none.

Watching the tombstones of only the deciding keys would fail less often. It needs a second kind of lookup in each replay of conditions, and the hashes of all stored spellings.

**Tests.** `TestSecondOfTwoErasuresThatTogetherLiftAHoldIsRefused`, `TestTombstoneIsRefusedForAnErasureThatFollowsItsCheck`, `TestBulkErasureBesideAHoldFailsNoConditionOfItsOwn` and `TestConditionCountsTombstonesOnlyIfItsReplicaHasSaidSo`.

**Cost.** One more byte in the condition of a Raft proposal, at feature level 4. Beside a hold, an erasure is not pipelined, and another's bulk erasure in that shard can make it fail with `condition_failed` until that ends.

**Second fix: across shards, and before feature level 4.** There the loss was only reported. An order between the tombstones of two shards needs a lock in both, and a replica of an earlier release ignores the condition.
So the erasure is refused beforehand if a concurrent one could make it harmful. `ListCombinedChanges` takes each subset of the key's remaining packings that no condition covers and that is harmless by itself, and compares the holds with the planned targets added.
By induction, no order of accepted erasures then changes a hold. Of a pair, only one must be refused, so an erasure of whole keys is combined only with other ones of whole keys.

Rejected: refusing whenever any former container has a hold. Containers are reused, so bulk erasures would routinely need `--remove-hold`, which also disables the real check. That rule remains only above 8 parts, where the subsets are too many.

**Tests.** `TestErasureThatAConcurrentOneWouldMakeHarmfulIsRefusedBeforeFeatureLevel4` and `TestErasureThatAConcurrentOneInAnotherShardWouldMakeHarmfulIsRefused`.
`TestNoTwoAcceptedErasuresChangeAHoldTogether` saves random pairs without their conditions, and compares `get`. Before the fix, 6 of 400 histories failed; with it, none of 1,500.

**Cost.** Such an erasure needs `--remove-hold` or a release although no other may run. Together with the [check of partial erasures](partial-erasure-changed-a-hold.md), the property test has 11 refusals that change nothing, beside 60 that do and 275 accepted erasures.
A key with packings outside the tombstone's condition costs a read of its former containers.

**Still open.** A hold that is [opened during the erasures](erase-did-not-report-a-concurrent-hold.md) is only reported.
