# One wait on the append path

## Problem

On separate machines, `replicate` took 16.8 ms against a floor of 5.5, and quiet shards waited 19 of their 39 ms for rounds and steps
([the trace](../measurements/stages-on-separate-machines.md)). Bundles, proposals and rounds each waited for a fraction of the measured commit
latency. A slow network or disk thus added waits while the nodes had idle cores.

## Method

Three nodes and the clients ran in four network namespaces on 16 cores. A forwarder between their TUN devices gave a round trip of 2.2 ms. Data was on a tmpfs,
and each sync slept for 2.1 ms. The load was one country of 15 shards at 18,700 events/s, with `--shared-client`. At 50,000/s the machine itself was the limit.
No run used AVX-512. The host and its disk were shared, so **single runs below show a direction, not a size**.

## Where `replicate` went

It took 10.3 ms on the busiest shard. The parts are computed, not timed:

| Part, for an entry that a follower admits | ms |
|---|---|
| Four hops: bundle, append, acknowledgement, commit index. The leader's own third of the entries needs two, so the mean is | 3.7 |
| The sync | 2.2 |
| The rest of the sync in progress | 1.1 |
| Half of the interval between proposals | 1.6 |
| Timers, wakeups, compression and Raft: the remainder | 1.7 |

TCP was no limit: `ss` showed `app_limited`, a window of over 40 segments with 3 in flight, and a pacing rate of 7 Gbit/s or more.
The other 6.5 ms on separate machines did not appear here. Slower hops through loaded tunnels are the probable cause.

## Design

- **One decision.** From 2,000 entries/s, or 800 over many shards, a node works in rounds of 3 ms on the wall clock. A round reads the writers' sockets and admits
  what it finds, so a request costs no wakeup. A backlog waits for no round.
- **Only CPU pressure lengthens rounds**, measured as their own lateness.
- **The leader joins the bundles of one round.** It waits, for at most half a period, only for a replica whose next bundle is due in that time.
- **Steps start when input arrives.** Their timer only adds a goroutine to a step that is blocked or long. A step flushes before it checks signatures.
- **Fewer hand-offs.** A small Raft step runs on the goroutine that has its input, and writes to the peers itself. The answer to a commit index
  shares the packet of the head signature. Applying and publishing a head may touch the disk, so they keep their own tasks.

## Results

Commit 118cd47, which has all of these. They were not measured apart. Times are in ms.

| Load | Before | After |
|---|---|---|
| The network above, one pair: mean receipt on the busiest shard; its `replicate` | 16.6; 10.3 | 15.6; 8.9 |
| Mean receipt on the other shards | 24.3 | 15.5 |
| Ack p50, p99 | 16.9, 32.4 | 15.5, 22.9 |
| Data segments on a link between nodes | 13,900 | 30,400 |
| 40,000/s from 2,000 connections on 16 cores, one pair: nodes' cores | 6.7 | 5.8 |
| 3,000/s on 200 shards, two pairs, the second with a busy disk: visible p50 | 10.7, 19.5 | 7.1, 8.7 |
| Nodes' cores in those | 3.4, 4.3 | **5.3, 5.2** |
| 100/s, one pair: ack p50 | 3.8 | 3.6 |
| Maximum of one shard, nodes on 6 cores, thousands/s, one pair | 116 | 114 |
| Of 16 shards, two runs each | 94, 71 | 72, 118 |

**Costs.** Quiet shards take a fifth to a half more CPU. Their profile is flat, and a third of it belongs to steps: syncs 9%, writes to peers 7%, reads 6% and the Go scheduler 12%.
Rounds of 5 ms saved 8% in one run. While a node uses rounds, a lone append on any of its shards waits 1.5 ms on average.
`bench --trace` counts that wait under `writer`, because it is spent in the socket.

Against c66c6c6, with all other changes since then: `bench --rate 40000 --writers 2000 --payload-bytes 512 --warmup 3s --duration 5s`, alternating. All processes
shared 16 cores and nearly filled them, which inflates every latency.

| | c66c6c6 | Rounds |
|---|---|---|
| Nodes' cores | 6.6, 6.7, 6.4 | 5.5, 5.5, 5.4 |
| Visible p50 | 71, 44, 28 | 28, 12, 12 |
| Visible p99 | 800, 418, 181 | 209, 59, 87 |

That is 0.83 of the CPU, and the aim was 0.6. What remains: signatures 21%, receipts 19% with 10% in their system calls, applying 11%, Raft and peer writes 9%.

## Batches of a backlog

Without the pacer, each commit admitted at most its own size from a backlog, so batches could only shrink. Their fixed costs then made the delay that shrinks
the [window](admission.md). On an overloaded host, 16 shards fell to 16,000 events/s in one run, which I attribute to this without a control. As in TCP's avoidance of silly windows, a backlog now waits for room for a third of the window.

| | Before | After |
|---|---|---|
| `TestFixedCostOfBatchesDoesNotFillTheBottleneck`: the server's time that goes to entries | 0.66 | 0.86 |
| Maximum of 16 shards on a quiet host, thousands/s | 118 | 114, 117 |

The run on the overloaded host was not repeated. A third of the window raised the longest delay on a path of 60 ms to 195 ms, so the fraction falls with the base delay.

## The CPU of quiet shards

`bench --rate 3000 --writers 400 --shard-count 200 --views 400 --warmup 5s --duration 4s` on 16 cores of a shared host, without AVX-512. **No attempt removed the regression.**
The same binary varied by a third between runs, which exceeds every effect below.

| Variant | Nodes' cores | Visible p50, ms |
|---|---|---|
| c66c6c6, alternating with the next two | 3.6, 3.9, 4.0 | 11.0, 13.5, 12.4 |
| Rounds of 3 ms | 5.3, 4.9, 3.9 | 6.3, 5.9, 4.7 |
| A: the peer's reader runs a step's Raft tasks and signature checks once its buffer is empty, to save a worker's wakeup | 5.4, 4.4, 4.7 | 7.4, 5.7, 5.6 |
| Single runs from here: rounds of 3 ms | 5.0 | 6.0 |
| Rounds of 8 ms | 5.3 | 12.1 |
| B: A, on the WAL's writer too | 4.3 | 5.0 |
| C: a follower's head signature for the other follower waits for the next packet | 5.7 | 7.4 |
| B, C, and no flush before signature checks | 4.9 | 6.7 |
| The same with rounds of 8 ms | 4.7 | 13.6 |

None was kept. Only B deserves a repeat on a quiet host. I expected longer rounds to restore the old cost, and they did not: a quiet shard's batch has one entry at either length.
The profile is flat: socket writes 12%, the Go scheduler 10%, signatures 9%, allocation 7% and the WAL's writer 7%.

Rounds do lengthen under CPU pressure. With the three nodes on 3 cores, half or more of the time passed in rounds of 6 to 24 ms. In one pair, the nodes took 2.4 cores
for a visible p50 of 19 ms, and those of c66c6c6 took 2.5 for 50 ms.

## A bound on the rate of flushes

Steps that start on input had lost two properties of c66c6c6: a blocked task delays others by at most 1 ms, and steps flush at most once in 1 ms.
Both hold again. Tasks still run at once, and so does a flush unless the last one was less than 1 ms ago. Busy shards, and nodes without rounds, use no steps for appends.

The command above with `--warmup 4s`, three alternating pairs on 16 reserved cores. Tests loaded the other cores and the disk. The two bounds were not measured apart.

| | Unbounded | Bounded |
|---|---|---|
| Nodes' cores | 4.2, 5.3, 5.0 | 4.6, 4.3, 4.5 |
| Visible p50, ms | 5.4, 7.7, 7.1 | 8.1, 8.0, 8.2 |
| Visible p99, ms | 202, 299, 218 | 109, 134, 145 |

The median is 0.3 to 2.7 ms later. The p99 was lower in every pair, probably because the busy disk got fewer syncs. The change of CPU is within the noise, so the regression remains.

## Options that were rejected

**Rounds of 1.5 ms**, to recover the median receipt at 40,000/s from 2,000 connections. Runs alternated on 16 cores of a loaded host, whose noise exceeds
the expected gain of 0.75 ms. The default stays until a quiet host decides.

| Rounds | Ack p50, ms | Nodes' cores | Stolen cores |
|---|---|---|---|
| 3 ms | 8.3, 10.0, 9.7 | 4.93, 5.10, 5.11 | 0.74, 0.28, 0.57 |
| 1.5 ms | 13.1, 9.3, 7.7 | 5.25, 5.46, 5.83 | 1.06, 0.47, 0.18 |

**Rounds on a timerfd.** The runtime's timers fire up to 1 ms late. I expected exact rounds to let three leaders share more steps. The nodes took 5.6 cores
against 5.2 on 200 shards, and 5.6 against 5.4 at 40,000/s, with no lower latency. One run each.

**Fewer threads**, on 200 shards. `GOMAXPROCS` of 2 and 1 gave 4.1 and 2.5 cores, for a visible p50 of 13 and 58 ms, with 1.9 and 0.8 cores stolen.

**A follower commits once it and the leader have synced.** That would save one or two hops. [The earlier attempt](commit-path.md) could fork after a restore of the leader.
A nonce should prevent that: the leader's announcement echoes it, and the follower replaces it whenever it answers a query. But followers would then apply entries beyond the
leader's commit index, on which confirmed reads rest:

- If a read waits for the announced index, it blocks while the followers' disks are stalled or full. Today it is served.
- If it takes the commit indexes in the heartbeat responses, it covers every receipt, but a later read can confirm a lower position than an earlier one.

Neither was built.

**Not tried.** Overlapping syncs would save about 1 ms, but the WAL writes one batch at a time and its recovery would have to accept gaps. Entry buffers are not reused,
and each entry is still written twice.
