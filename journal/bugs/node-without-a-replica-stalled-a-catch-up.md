# A running node without its replica stalled a catch-up

**Found by** an independent model-run test of the wait for a live follower's signed head, which caused it.

**Symptom.** Two nodes ran 9733fbdfae7e, and an upgraded third reported `replica_not_open`. A move away from it failed with `catch_up_failed` until that node was stopped.

**Cause.** The new replica waited for each live follower's head. A node without a replica answered `unavailable`, like a failed connection. The unit test's mock had answered `unknown_shard`.

**Fix.** Such a node answers that it has no head.

**Test.** `TestNodeWithoutAReplicaAnswersThatItHasNoHead`. The finder's script passes on real processes.

**Cost.** It counts like a follower that is down, so it cannot expose a faulty leader's checkpoint.
