# Suspected faults

Models found these by reading the code, unless a row says otherwise. None has been repeated, so none has a test.

| Area | Suspicion |
|---|---|
| Registry | A node judges `configure` by its own clock until a majority has answered once. It has no better clock then, and a refusal would prevent `recover`. |
| Object store | A delayed upload, or one by `restore`, holds erased content until a replica rewrites it. |
| Catch-up | In one run on separate machines, a [former leader caught up slowly](former-leader-caught-up-slowly.md). |
| Recovery | `hasCopyOnPeer` and `RecoveryPlan.GetPeerPosition` compare only positions. A peer of another history could allow a salvage of the last copy, or skip its check for damage. One run with a damaged record beside such a peer caused no salvage. |
| Imports | Thousands of failed conditions may still widen the window of `append` beyond what a slow link carries. |
| Writers | Seen once: a new Writer waited 3 s for each cut-off replica, 9.2 s with 7 replicas. |
| Views | A lagging replica could put an erased payload into the history cache. |
| Object store | Seen once: MinIO kept erased content in its own temporary directory after `compact`. |
| Recovery | Seen once each: a last copy with damaged state files, write-ahead log and rows kept 32 of 93 intact frames, and then reported `compaction_failed`; one with a damaged first row and genesis kept none; one with a damaged last row lost that record. |
| Proofs | Seen once: `prove --output` overwrote the trust file. |
| Moves | Seen twice: a client stalled for about 10 s after a cancelled move while one node was down. |
| Recovery | With no applied record, `recover` cannot tell that salvaged records were abandoned, and may offer them in place of a valid write-ahead log. |
| Grants | If a holder rotates a grant and its copy to different keys during `shard create`, the correction may overwrite the copy's key. |
