# Suspected faults

Models found these by reading the code, unless a row says otherwise. None has been repeated, so none has a test.

| Area | Suspicion |
|---|---|
| Registry | A node judges `configure` by its own clock until a majority has answered once. It has no better clock then, and a refusal would prevent `recover`. |
| Catch-up | In one run on separate machines, a [former leader caught up slowly](replication/former-leader-caught-up-slowly.md). |
| Views | A lossy recovery below the position that a parallel replay has reached may make it raise alarms and retry until it is restarted. It serves nothing meanwhile. |
| Tests | Seen once: a [paused node ended](../reviews/main-path-speedups.md#a-paused-node-that-ended) without a log line, probably by a SIGKILL from outside the test. |
| Imports | Thousands of failed conditions may still widen the window of `append` beyond what a slow link carries. |
| Object store | Seen once: MinIO kept erased content in its own temporary directory after `compact`. |
| Moves | Seen twice: a client stalled for about 10 s after a cancelled move while one node was down. The likely cause, [doubled timeouts](../decisions/writer-connections.md), is fixed; 20 simulated seeds of this case show no stall since. |
| Moves | The controller may still wait without end for a spare whose `object_store` is wrong, or whose disk fills during the copy. |
| Nodes | A Raft step logs synchronously and can run on a peer's reader, so a blocked standard error could stall that peer's traffic. |
| Object store | The schedule of rewrites assumes 8 MiB/s for each shard, so more than 32 shards that rewrite at once could overrun the erasure deadline. |
