# Rewrites of objects overran the erasure deadline

**Found by** a model-run reading of the schedule, and reproduced by an independent model-run test.

**Symptom.** With a small share of `background_bytes_per_second`, an object was replaced after 234 s of a deadline of 180 s, and no problem named the erasure.

**Cause.** The schedule assumed 8 MiB/s for each shard, whatever the node's budget and the other shards' queues. An object that it had started early was also deferred again when the archiver verified it, so no queue ever advanced a start.

**Fix.** The estimate covers the budget and all queues of the node, and a started rewrite stays started. `status` names the objects that are late all the same, as after an outage, in `object_erasure_overdue`.

**Test.** `TestRewriteStartsEarlierWithASmallMaintenanceBudget`, `TestShardsThatShareABudgetAllMeetTheDeadline`, `TestStatusNamesTheObjectsThatAnOutageKeepsPastTheErasureDeadline`.

**Cost.** Under a long queue, rewrites start earlier and so cover fewer tombstones each.
