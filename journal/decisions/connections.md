# Thousands of writer connections

## Problem

A scanner sends one event at a time on its own connection. With a goroutine for each side of each connection, 2,000 writers
at 40,000 events/s took 167 µs of CPU an event in the writers' process, a third of it in the Go scheduler, and 20,000 writers
collapsed near 110,000/s. On separate machines, the packets of 3,200 connections saturated their leader's network.

The 32-vCPU virtual machine behind these figures misses its cache dearly: a dependent load takes 400 to 790 ns in 4 KiB pages,
and 220 to 440 ns in huge pages. A write to a loopback socket takes 15 µs. So the cost of an event on a rarely used connection
is the number of objects and threads that it touches. Other work ran beside most of the single runs below.

## Changes

| Change | Why | Effect |
|---|---|---|
| One epoll instance reads all append streams, and handles short frames on its own goroutine | It saves a wakeup and an empty read for each request. The sockets leave the runtime's poller, which would otherwise wake for each arrival too. | With the next two rows, at 40,000/s: nodes 8.9 to 5.5 cores, writers 6.7 to 4.2. At 120,000/s from 20,000 connections: 10.8 to 7.6, and 13.0 to 7.4. They were not timed apart. |
| A busy poller sleeps 0.2 ms between rounds | Waking it costs the sender an interprocessor interrupt. | A lone append never meets the sleep. |
| An idle Writer sends on the caller's goroutine, and has no sender goroutine otherwise | The hand-off, its channel and its cold stack were 20 µs of a profile. | |
| A Writer holds entries while queues add more than 25 ms, now 100 (`batching.md`) | Under overload, more events then share each system call and packet. | It acts only past capacity. |
| Load generators sign with batched random nonces (`signatures.md`) | They share the machine with the cluster. | 11 to 2.3 µs a signature |

On an idle machine without AVX-512, three alternating runs of `--rate 40000 --writers 2000 --payload-bytes 512 --server-cpus 0-11`
before and after all of these gave an ack p99 of 30 ms (55) and 17 ms (17), and a visible p99 of 42 ms (82) and 27 ms (29).
The median ack rose from 6.0 to 7.0 ms.

Callbacks still get a goroutine, because one that blocks must not stop the poller.

## Reconnect storms

A TLS handshake takes about 1.1 ms of CPU in the client and 0.8 ms in the node, so one node's 6,700 writers cost 13 core-seconds.
Under overload that closed a loop. The handshakes filled the new leader's run queue, its log writer waited there, the wait counted
as a stalled disk, and the node handed over again. The same queue held the goroutines that read from the peers while timers
ran on time, so nodes also suspected live peers. Three changes break the loop:

- A former leader that is still running keeps its writers, forwards their entries, and moves 500 of them a second.
- At most half of a node's processors compute key exchanges.
- Unread bytes on a peer's socket count as traffic.

A limit on concurrent dials in the client was considered and not built. It would improve the benchmark, whose writers share a process,
and do nothing for 20,000 devices.

A fourth damped handovers, and was not enough (`leader-disk.md`).

## 250,000 events/s on one machine

An event costs about 85 µs of CPU on a fully busy machine, with two views, and each request about 70 µs more. The kernel left 10 to 15%
of the 32 vCPUs idle even with 100 runnable threads, so the rate fits only when a request carries about four events, which a
latency of 0.3 s or more brings about. Single runs at 250,000/s with 8 shards, in the order of the changes:

| Change | Views | Result |
|---|---|---|
| Every process sized for 32 cores | 8 | 165,000/s, with elections and refusals |
| `GOMAXPROCS` 8 for nodes, 3 for writers, 2 for views | 8 | 261,000/s while it drained the warmup's backlog; log writes of up to 0.5 s |
| Nodes unchanged, workers at niceness 10 | 16 | 189,000/s: the nodes were healthy, and the starved writers timed out their own connections |
| Workers at niceness 0 | 16 | 221,000/s, with refusals |
| Workers at niceness 3, and no compression (`disk.md`) | 16 | 226,000 to 256,000/s, some with refusals |
| A cache of low Merkle nodes | 16 | Proofs for live pages went from 2.9 to 1.8% of the nodes' CPU |
| The runtime's timers for many schedulers | 16 | 280,000/s while it drained a backlog; ack p50 from 1.3 to 0.7 s |

Huge pages for the Go heap, touched in advance or not, were tried while the log's writer still collapsed, and showed nothing.

## Where a failover's time goes

From one run with a killed leader and 2,000 writers, whose receipt gap was 218 ms:

| Step | ms |
|---|---|
| The kernel frees the killed process's memory, before it closes any socket (by subtraction) | 127 |
| It closes the writers' sockets, and then the peers' | 36 |
| Election, and the client learns of it | 3 |
| The first handshake | 18 |
| The first batch, and its receipts | 34 |

## Gateways

Followers that forward also divide the leader's packet rate. That is a trade-off, so `max_leader_streams` is off by default: a
forwarded append takes one more round trip, and a failed follower delays a third of the writers. `scale.md` has both sides'
figures. A gateway checks the signatures too, so that one writer's garbage cannot take the turn that all its writers share.
