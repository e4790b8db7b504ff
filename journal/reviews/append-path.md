# Review of node-wide rounds (118cd47, 9512e1c)

Model-reviewed. Both defects were found by reading, and have unit tests; neither was seen in running nodes.

## Fixed

- **A head of the previous replica set could replace that of the active set.** A peer's reader now completes a head, and the heads task publishes it, possibly after
  a change of the set that was queued earlier. The collector now numbers its heads.
- **A Raft step could wait for the disk.** After a backfilling leader yielded, its callback took the store's `logMutex`, which the end of a backfill holds through a copy and two syncs.
  On a peer's reader or the WAL's writer, that would stall pings and every shard. The callback now reads an atomic value.

## Read without a finding

- WAL callbacks hold no lock of the log, and `AppendDeferred` does not block. `flushMessages` never waits for a write in progress.
- The poller resumes after an empty round, or after eight intervals. Another node or client in the process waits at most that long, and usually one round.
- A step of the wall clock shifts one round, because sleep and lateness are monotonic. Without epoll, `PollStreams` does nothing. I did not run it on macOS.

## Remaining risk

Raft steps log synchronously. A blocked standard error can now stall a peer's reader, where it stalled only the shards that logged.

## Replaced tests

Three are as strict for their mechanisms. The replacement of `TestStepsShareFlushesAndPassABlockedTask` is weaker: a blocked task delays its step by 3 ms, not 1 ms,
and nothing bounds the rate of flushes. `TestTasksThatKeepArrivingPassABlockedTask` restores its workload, with the bound of 3 ms.

## Not explained

The one error in a run of 7 countries, and the run of 16 shards at 16,000 events/s, were not repeated.
