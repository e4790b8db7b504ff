# Bounding staleness

## Problem

A replica that was cut off served a revoked key, and erased content, until the erasure deadline of an hour. A view did so
without end. Neither could tell an idle shard from a partition, or from a relay that withholds entries.

## Options

| Option | Cost for 3,000 views of 200 shards, every 10 s | Result |
|---|---|---|
| Timestamps in heads, or a periodic entry | 200 commits, each pushed to 3,000 views | Needs synchronized clocks, and idle shards grow. Not built. |
| A confirmed `GetHead` for each shard | 1.2 million calls, each a Raft read | Not built. |
| Trust the source's status frames | None | A relay is trusted for nothing, and can repeat them. Not built. |
| One `GetPositions` for each pair of processes | 3,000 calls a node, which wake no shard | Chosen. |

The costs are computed. In virtual time, a process made 18 calls a minute to three nodes, with 1 shard and with 200. A call and
its response had 73 and 1,866 bytes. Sending only changed positions would save most of those 9 bytes a shard, for a cursor on
each node. It was not worth that at 0.6 MB/s a node.

## Choices

- A node reports its applied position, which is at least that of every head that it signed. Any majority of answers includes a
  signer of each earlier head, so no Raft read is needed. The response repeats a nonce, on a connection that pins the node's key.
- The process takes the lowest position that a majority does not exceed. The highest would let one node stop every view.
- A replica without a leader reports nothing. Otherwise a retired set, cut off with a view, would confirm it forever.
- A confirmation waits until its position is applied. Keeping only the newest would never confirm a view that trails a busy shard.
- Age is the larger of the monotonic and the wall-clock difference, since the first stops during a suspend.
- A restart grants no new period. A replica continues from its stored time, and a view server starts stale.
- The limit is reloaded from the file. A flag would be useless: a view that restarts during an outage cannot rebuild its rows.
- A backup is not exempt. Exempting keys with `configure` was a wrong guess: a stolen administrator key that had been rotated
  still copied erased content from a replica that was cut off. A stale replica can trust only its own configuration file.
