# `get` printed a false condition, and a failed one became `unavailable`

**Found by** a model's review of the code, and independent model-run tests of readers and writers on 9733fbdfae7e.

**Symptoms.** For an erased key, `get` printed `if_last_position` 0, and each such append was refused. An outbox that repeated an upload after its port had opened
reported conditions that the country's shard had refused as `unavailable`.

**Causes.** `get` asked the replicas only about a predecessor, only for a key with a row, and ignored a failure. The outbox replaced the verdict for every port, although only one without a split needs that.

**Fix.** `get` looks up the key in each shard, and prints no condition if it cannot. After a split, the outbox keeps the shard's verdict.

**Tests.** `TestConditionFromGetHoldsForAKeyWithoutARow`, `TestConditionThatFailedBeforeTheSplitKeepsItsCode`. `TestGetConditionDoesNotWaitForThePredecessorsMajority` now expects no condition.

**Cost.** `get` of one shard also fetches a confirmed head and position lists. Without a majority it takes 3 s longer.

**Still open**, each with an expected failure:

- `TestPortsConditionCoversAConcurrentEventOfTheCountryShard`. The shards have no common order, so each append to the country's shard would have to wait for every port.
  A check at the port's admission or after its receipt only moves the interval. Every condition of a port with a predecessor has it, so a refusal would refuse them all.
  The missed event is concurrent with the append, and the port's release does not lift it, so the result is that of the release followed by the hold.
- `TestCopyOfAProposalFileIsNotRefusedWhileItsOriginalCanBeSaved`. It needs attempts that lapse, which is a new format.
