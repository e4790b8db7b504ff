# Consumers of idle shards

## Problem

1,000 idle shards with two views each took 2.9 cores. A Consumer asked another replica for its head, held a long poll on two replicas for
5 s, and began again. A call costs 1 to 2 ms of CPU on both sides together, because every goroutine and thread on its path must be woken.
The Consumer also synced its head file after each pause of 500 ms, and each HTTP/2 connection sent a ping every 5 s.

## Options

| Option | Result |
|---|---|
| A longer poll for a larger head | A fork of equal size, or a rollback, would wait for its end. Not built. |
| One stream of head changes for each pair of processes | It saves nothing for a process with one shard, and adds two pushes a second for each view of a busy one. Not built. |
| A poll that ends when the replica's root differs from the Consumer's, held for 55 s | Chosen. An honest replica now reports a fork or rollback at once, where it took up to 5 s. |

- A replica that answers with an old head or an error leaves the other polls open for 5 s. Otherwise it could hide their newer heads.
- A head that the source then delivers needs no consistency proof.
- The head file is written at most every 5 s, as on a busy shard.
- A ping follows 12 s of silence, so the staleness confirmations every 10 s replace it. A dead connection ends after 17 s, where it took 10.

## Measurements

`chainlog dev` with 1,000 shards in two countries, so six nodes and four views, for 30 s. One run each, side by side on a loaded machine,
from 20 s after the start. The four changes were not timed apart.

| Build | Cores of the nodes | Cores of the views |
|---|---|---|
| Before | 1.94 | 0.98 |
| After | 1.01 | 0.11 |

## What remains

A node with 500 idle shards and no views takes 0.09 core, mostly for the pings between nodes every 50 ms. A view process has
its own costs, whatever its shards: three staleness calls and one registry poll every 10 s, and about five timers a second.
A wrong guess was that the staleness calls are per shard. They are per process, but `bench` gives each view its own client.
