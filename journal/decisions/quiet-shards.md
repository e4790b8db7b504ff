# Quiet shards

## Problem

With 3,000 events/s over 200 shards and 400 views, an event cost each node 0.86 ms of CPU, against 10 µs in a large batch. Thousands of
active shards collapsed. A profile was flat: socket writes 12%, the Go scheduler 13%, single signature checks 14%, the WAL 7%, reads from peers 7%,
allocation 7%, tail streams 7% and store syncs 5%. Each event had its own goroutine wakeups, packets and `fdatasync`.

## Roofline

An event that is alone in its shard needs its own head. These estimates are for one node, without AVX-512:

| Work | µs |
|---|---|
| Sign the head | 12 |
| Check the entry and one or two head signatures, in batches of 8 | 20 |
| Raft, apply and index, on state that has left the cache: about 100 misses of 0.5 µs | 50 |
| A third of a request, a response and two pages, at 15 to 20 µs a socket call | 25 |
| A sixth of a round: two writes, two reads and one sync, about 150 µs | 25 |
| **Sum** | **130, or 0.4 core at 3,000/s** |

The last row is 150 µs or more for each event unless events share it, and at 3 events a millisecond they share it only by waiting.

## First design

The commit, Raft, apply and head stages are tasks, not goroutines. A task normally starts at once. When at least 8 quiet shards make 800 WAL
writes a second on a node, their tasks run on one goroutine every 2 ms. The round checks received signatures of all shards in batches, and ends
with one write to each peer and one sync. A shard above 5 MB/s stays outside the rounds. Each tick adds a goroutine if tasks are waiting, so a
task may block and an overloaded round spreads over the cores. Idle shards share ten timer wakeups a second.

## Measurements

`chainlog bench --rate 3000 --writers 400 --shard-count 200 --views 400 --warmup 12s --duration 6s`, on an otherwise idle machine with 32 vCPUs and
no AVX-512. One run each, in one sitting; 1.9 cores were stolen during the first.

| Build | Cores of three nodes | Ack p50, p99, ms |
|---|---|---|
| Commit 85b67b10b040 | 7.79 | 3.5, 9.6 |
| Commit 7ea6066 with `round_interval` -1ms | 7.84 | 3.7, 8.0 |
| 1 ms | 4.57 | 9.3, 15.2 |
| 2 ms, chosen | 3.87 | 14.7, 23.4 |
| 4 ms | 3.39 | 23.7, 37.7 |
| 2 ms, with a store sync for each shard every 4 s | 4.10 | 14.4, 23.2 |

Rounds trade latency for CPU, so they have a switch. 2 ms leaves half of the 50 ms goal for visible p99 to the network.

| Further change | Own gain |
|---|---|
| Small store syncs share 10 a second, and the WAL keeps up to 512 KiB more for each shard | 0.23 core, above. A restart replays more: up to 1 GiB with 2,000 shards on a node. |
| A client restores the registry's verifier only when a poll brings entries | That was 74% of the writers' profile with 600 shards. With 2,000 shards in 3 countries at 10,000/s, writers went from 13.8 to 2.9 cores and ack p99 from 7,054 to 43 ms; the second run also had a longer warmup and the next two changes. |
| The append to an idle shard counts as its heartbeat | Not timed apart. It saves up to 4 of 18 messages. |
| Signatures are checked across shards | Not timed apart. |
| In rounds, writers move to their shard's leader, which saves a hop | Not timed apart. |

Three alternating runs each, as median (worst):

| Build | Cores of three nodes | Ack p50, ms | Visible p99, ms |
|---|---|---|---|
| Commit 85b67b10b040 | 7.20 (7.38) | 2.4 (2.5) | 5.9 (6.7) |
| Commit ae05bce | 3.55 (3.70) | 13.1 (13.3) | 19.5 (20.3) |

That is 0.49 of the CPU, which misses the requirement of 0.4. Outside rounds, tasks changed little (commit cc88500 against its parent, medians of three):

| Load | Goroutines | Tasks |
|---|---|---|
| A lone append, ack p50 | 2.7 ms | 2.4 ms |
| One shard at 40,000/s with a killed leader, ack p50 | 7.5 ms | 7.7 ms |
| The maximum of 16 shards | 238,000/s | 244,000/s |

## What failed

- Fewer threads, in the hope that work would gather by itself. Without views, `GOMAXPROCS` 32, 4, 2 and 1 gave 6.3, 6.8, 4.8 and 2.0 cores, and an
  ack p99 of 5, 9, 530 and 1,169 ms.
- A wrong guess: that an append would wait three or four rounds. It waited five, since most were forwarded.
- Runs with a warmup of 1 s measured the first wipe of the WAL and the creation of the disk reserve.

## Rounds of admission

The first design had two faults. An append waited for a round at each of its hops, while a shard still proposed whenever an event came.
And its trigger counted WAL writes, which become fewer on a saturated machine, so rounds ended when they were needed most. With 14 countries,
200 shards, 5,000 writers and 400 views on one machine, an offered 100,000 events/s fell to 24,000 and 40,000.

Now only admission waits. Rounds start at multiples of 8 ms on the wall clock, so the appends of all three leaders travel together. The later
stages run in steps at least 1 ms apart. The interval doubles, up to 32 ms, while the time from admission to receipt exceeds it. The trigger counts
applied entries, and lasts for a second.

One run each, without AVX-512. Each block is one sitting.

| 3,000/s on 200 shards | Cores of three nodes | Visible p99, ms |
|---|---|---|
| First design, 4.4 cores stolen | 4.46 | 35 |
| Rounds of 8 ms, steps of 1 ms, chosen | 3.18 | 18 |
| Steps of 2 ms, 1.4 cores stolen | 3.12 | 42 |
| | | |
| Steps of 0.1 ms, with the [consumers' long polls](idle-consumers.md) | 3.16 | 15 |
| The same with rounds of 16 ms | 2.88 | 30 |

| 14 countries on one machine | Offered/s | Acknowledged/s | Errors | Cores: nodes, views, writers |
|---|---|---|---|---|
| First design with rounds of 16 ms | 100,000 | 36,000 | 320,000 | 18.3, 4.1, 4.2 |
| The same with `--shared-client` | 100,000 | 78,000 | 151,000 | 19.8, 4.1, 3.2 |
| The same as the first, with `GOMAXPROCS=2` in the nodes | 100,000 | 64,000 | 235,000 | 17.8, 4.0, 4.5 |
| The same as the first | 50,000 | 52,000 | 15,000 | 20.0, 3.6, 3.8 |
| | | | | |
| Rounds of admission | 100,000 | 52,000 | 214,000 | 17.4, 4.5, 4.9 |
| Up to 64 ms, steps of 2 ms, `--shared-client` | 100,000 | 91,000 | 40,000 | 17.8, 4.5, 4.0 |
| | | | | |
| Up to 64 ms, steps of up to 4 ms | 60,000 | 60,000, visible p99 872 ms | 0 | 14.8, 3.8, 7.6 |
| The same with writers and views at the nodes' priority | 60,000 | 60,000, visible p99 941 ms | 0 | 14.3, 4.0, 8.0 |
| That with `GOMAXPROCS=2`, 6.6 cores stolen | 100,000 | 25,000 | 368,000 | 13.8, 3.8, 4.6 |
| That with `--shared-client`, 2.4 cores stolen | 100,000 | 105,000 | 19,000 | 16.1, 5.2, 4.4 |

Longer rounds do not make that load fit. With rounds of 64 ms an event still costs 240 µs in the nodes, 65 in the views and 130 in its writer,
which is 43 cores at 100,000/s. Each writer sends 20 events a second, so nearly every event has its own request, response, head check and wakeups.
The limit stays at 32 ms, because longer rounds would delay the nodes that have their own machines.

Three alternating runs each at 100,000/s, of commit 85b67b10b040 and then 1a8c988. Under the same load there is no gain beyond the noise.

| Build | Acknowledged/s | Errors | Stolen cores |
|---|---|---|---|
| 85b67b10b040 | 60,766; 101,315; 84,668 | 180,148; 21,504; 53,391 | 3.8; 1.6; 3.2 |
| 1a8c988 with a shared client and no reads | 92,398; 14,593; 103,202 | 25,122; 356,805; 13,703 | 0.7; 13.5; 0.1 |
| 85b67b10b040 on a loaded machine | 97,661; 48,417; 88,434 | 5,145; 189,717; 8,827 | 0.4; 0.6; 0.5 |
| 1a8c988 there, with independent writers | 17,841; 55,934; 44,511 | 384,305; 144,894; 243,300 | 1.4; 0; 0 |

Pausing the socket poller until just before each round saved 2 to 4% of the nodes' CPU in two pairs of runs on a loaded machine. In a third, overloaded
pair it had timeouts where its parent had none, so it was not kept.

## What remains

In one collapsed run the profile showed no steps, so rounds can still end under overload; the cause is unknown. Tail streams take 10% of a node's CPU, and the Go scheduler 12 to 15%. Each of 5,000 new clients opens a connection to every node within its first
registry polls, which short runs include.

[One wait on the append path](append-path.md) replaced the waits that this entry describes.

## Idle replicas

Each replica polled ten times a second for a backfill that it already had. It now waits for a signal. In one pair of runs on a loaded machine, which also differed by other commits,
three nodes with 400 idle shards took 0.39 cores before and 0.34 afterwards. The rest was not profiled.
