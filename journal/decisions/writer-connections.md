# Connecting, reconnecting and uploading from a distance

## The stall after a cancelled move

In one fault campaign, appends took 5.6 s while a node's outgoing packets were dropped and a move from it was cancelled. In the simulation,
the first such faults cost little, and the fifth its whole 3 s. The move was not the cause. Each failure at least doubled a Writer's timeouts, and only
15 s without any failure restored them, so a campaign drove them to 8 to 16 s.

A timely receipt now restores them, since it shows that neither the shard nor the link is overloaded. In 19 seeds of
`TestCancelledMovesFromCutOffNodesDelayAppendsOnlyBriefly`, no append took over 362 ms. With only that line removed, one takes 3.0 s.
The original campaign was not repeated.

## A new connection

| Change | Before | After | Cost |
|---|---|---|---|
| The other seeds' heads are fetched during the first read of the registry, and so is the handshake of an append stream to a seed. The registry authenticates that stream before anything is sent. | 10 round trips in the simulation | 5; by count, 7 if that seed lacks the shard | One wasted handshake in that case |
| A Writer adds a replica after 300 ms, and keeps waiting for the first. | 3.05 s beside a cut-off replica | Under 0.5 s | A second handshake on links of over 100 ms |

## 4,000 writers at once

Three nodes of one core, and 4,000 writers that each append once a second, with a timeout of 10 s. In a reconnect, every client packet gets a TCP reset for 1.5 s.
Failed appends, in one run each:

| Build | Reconnect | New clients |
|---|---|---|
| 40d2ae6 | 994 | 8,524 |
| Attempts keep their place in a node's queue | 588 | Not run |
| Writers' handshakes also have their own queue, and exceed the rate while no goroutine waits | 0; p99 8.3 s | 0; p99 9.2 s |

The margin is small. The load generator, on five cores, was itself up to 1.3 s late.

Session resumption was not built. A ticket is valid only in the process that issued it, and writers reconnect together when that
process has ended. TLS 1.3 also repeats the key exchange when it resumes.

## An outbox at a distance

30,000 events of 500 bytes, with replicas 10 to 20 ms apart and the writer 60 ms away. `append` alone takes 2.0 to 2.7 s.

| Build | With an outbox | Cost |
|---|---|---|
| 40d2ae6 | 14.9 s | |
| The request size outlasts a batch, and may reach 8 MiB | 9.5 and 10.2 s | Each request still waited for the one before. The limit is 1 MiB again. |
| Large submissions are pipelined on an append stream, and a batch has 32,768 entries in place of 8,192; not timed apart | 4.7 and 4.9 s, against 2.6 and 2.4 s for `append` | A batch holds up to 24 MiB in place of 8, and its first result comes later. |

The stream stops at its first failure and leaves every verdict to the calls, so there is still one implementation of those.
About 2 s of the rest is local: reading the input, queueing, signing and three syncs do not overlap the transfer.
