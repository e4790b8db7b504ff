# A second move undid the first

**Found by.** An independent model-run test of the operator's tools.

**Symptom.** Two `shard move` commands for one shard both exited with 0, and the replica that the first had moved was back.

**Cause.** The entry that opens a set did not name the set from which it was planned.

**Fix.** The entry is valid only while that set is open. The command that loses plans again. `shard move` and `node drain` also
check the registry at their end, and fail if a cancellation has brought the replica back.

**Tests.** `TestConcurrentMovesOfOneShardBothTakeEffect`.

**Cost.** Every move uses registry change type 11, which earlier versions cannot read.
