# Suspected faults

Models found these by reading the code, unless a row says otherwise. None has been repeated, so none has a test.

| Area | Suspicion |
|---|---|
| Conditions | Seen in two runs, on overloaded cores with the seed 50731: in `TestPromisesHoldWithFiveReplicasAndGateways`, a conditional writer saved nothing for two minutes. A backlog probably made each condition stale. The second run had [conditions from local state](../decisions/conditions-from-local-state.md#a-wrong-guess). |
| Conditions | Seen twice, with the race detector on three overloaded cores: `TestLevel1CountryWithFlattenedCopiesMigratesUnderLoad` timed out behind a backlog of a port's conditions. |
| Slow replicas | Seen once: a follower that was stopped for 85% of the time was left out, but `status` had no `slow_replica`. |
| Catch-up | In one run on separate machines, a [former leader caught up slowly](former-leader-caught-up-slowly.md). |
| Imports | Thousands of failed conditions may still widen the window of `append` beyond what a slow link carries. |
| Object store | Seen once: MinIO kept erased content in its own temporary directory after `compact`. |
| Moves | Seen twice: a client stalled for about 10 s after a cancelled move while one node was down. The likely cause, [doubled timeouts](../decisions/writer-connections.md), is fixed; 20 simulated seeds of this case show no stall since. |
| Relays | A relay that has applied a tombstone may pass on a chunk that it has just fetched from a replica that has not. That replica would send the same rows to the same reader, within `max_staleness`. |
| Refills | Seen three times: over 600 kbit/s from each peer, an emptied node had completed no shard of 22 MB after 300 s and 44 MB. That may be only the [cost of asking several peers](catch-up-stayed-with-a-slow-source.md). |
| Object store | Seen in two campaigns: a node logged "no valid copy of an evicted segment", once 28 and 51 s after the store had stopped serving wrong bytes, and once on an empty disk while erasures replaced objects. It cleared by itself. Seen again 1 s after a start on an empty disk, with a healthy store; no status reported `object_lost`, and every record was read. |
| Object store | Seen once each: `archive_stalled` lasted 120 s while a second store was added, and `object_erasure_overdue` lasted 25 s after a store had healed, with a deadline of 20 s. |
| Restores | Seen once: after all replicas had moved since the backup, the runbook for a lost object named a former node, and the segment was not uploaded. |
| Recoveries | At feature level 1, an old damaged copy of the registry may bring back abandoned entries. |
| Quarantine | Where the fork is evicted, timestamps order a tombstone and an event, so skewed clocks may leave an erased event. `compact` names the directory. |
| Full disks | Seen three times: a node that was stopped on a full disk exited with 1, twice because it could not write its index. |
| Flattened copies | A suspended copy's key may still sign a `revoke_key`, and an outage of any shard from feature level 1 may delay every new suspension. |
| Moves | Seen once, at a load average of 340: a port had no leader for 9 to 26 s after a finished move and a restore of one remaining node. Twelve directed attempts took under 1 s each. |
| Backups | Seen once: `backup --scrub` of damaged first rows, on an evicted segment with erasures, warned that the pages of all three healthy nodes do not verify, and exited with 0. |
| Full disks | Seen by one test: below `reserve_bytes`, a Writer's revocation after refused events took 1.4 to 2.3 s, and got `overloaded` with a `Timeout` of 1 s. |
| Object store | Seen by one test: while a second store was added, `status --wait` after the first restart waited about 33 s for `archive_behind`. With a long history it may wait for the whole copy. |
| Restores | Seen once: after a restore with an open move, the outgoing replica reported for 3 minutes that it was catching up, although it had no lag. |
| Object store | Seen once, at a load average of 185: in `TestPromisesHoldWhileTheObjectStoreFails`, the replicas had not evicted a segment after 2 minutes. Requests to the test's store had timed out, and uploads were far behind. Starvation is likely, but not proved. |
| Outbox | Seen once, under the same load: after a restore, a repeated `append` reported no line as saved, and the log had each once. Its output was not kept. |
