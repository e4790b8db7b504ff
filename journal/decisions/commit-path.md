# The commit path of a busy shard

## Problem

With 3,200 connections at 40,000 events/s on separate machines, the leader took every packet and sent every entry twice. A commit
crossed three batching rules, and a change of leader made all writers reconnect.

Runs had 3 nodes of 8 cores, 6 writer machines of 4, no views, 10 s of warmup and 20 s measured. The network is a tunnel in user space, and
a node lost 0 to 1.6 cores to its hypervisor, which moved the results more than most changes did. Each figure is one run.

## Roofline

| For each node, with the writers spread | Limit | Measured |
|---|---|---|
| Hops: request, forward, append, acknowledgement, commit with the leader's signature, response | 6, or 4.5 ms at the idle round trip of 1.5 ms | The round trip between nodes is 4 to 12 ms under this load |
| Syncs on the path | 1 | 1.1 to 2.3 ms |
| Waits for the bundle and the proposal | Half of 1.7 and of 5 ms | |
| Bytes on each link between nodes | A third of the shard's | 0.35 of a leader's link with forwarding |
| CPU | 13,300 requests of 21 µs and 40,000 signatures of 2.2 µs: 0.4 core | 2.2 cores, and 1.7 in the kernel and the tunnel |

Mean stages on a follower, in ms: queue 1.6 for a bundle's oldest entry, check 0.3, replicate 17, apply 0.8, head 0.6, respond 0.4.
So the loaded network sets the latency, and fewer packets shorten every hop.

## Options

| Design | Ack p50, ms | p99 |
|---|---|---|
| Commit 85b67b1: all writers on the leader, no proofs, shared clients | 161 | 465 |
| Every replica takes writers; bundles to both peers; proposals every 2.5 ms | 40, 26, 34 | 137, 64, 82 |
| The same every 5 ms (chosen) | 26 | 50 |
| Early commit, at 2.5 ms | 32 | 107 |
| Early commit, at 5 ms | 30 | 103 |

Six more runs were stopped during their check of the log, and left only the stage histograms. The target, a p99 of 40 ms, is missed.
On one machine the longer interval adds about 2 ms, by calculation.

**Bodies through the leader** (commit 9a9e1e4). Each of the leader's links carried 310 MB against 110 with bundles sent to both peers. The
followers' replicate stage had means of 29 and 30 ms against 29 and 25, and 99th percentiles in the buckets of 128 and 256 ms against 64
and 128. Bundles under 2 KiB still go that way.

**Early commit** (d4cab4b, removed). Of three voters, the leader and one follower are a majority, so the leader announced its syncs and a
follower committed without its answer. The leader's wait for a head fell from 6 to 1 ms, but the receipts showed no gain. It was also unsafe,
although 700 seeds of the simulation passed. A leader restored from an old image confirms its disk from answers that precede its delayed append
and announcement. That follower commits the entry, and the other two commit another at its index.

**CUBIC in place of BBR** between nodes: I expected pacing to cause the queue. The replicate stage took 29 and 25 ms against 24 and 21.

**Always a random replica** would stall a quiet shard's only writer whenever any of three nodes pauses. So a leader attracts up to 128 streams,
and a node with more than 256 sheds them.

## Failover

A replica holds its bundles through an election, and sends them again only once the new term's first commit shows which were lost. Its writers
ping it and stay.

| Fault | Longest receipt gap | Errors | Seconds with a p99 above twice the usual |
|---|---|---|---|
| Leader killed | 239 ms | 0 | 3, and 2 later ones |
| Leader paused for 2 s; streams move back at 500/s for each node | 267 ms | 0 | 5 |
| The same at 100/s, with paced handshakes and 5 ms proposals | 257 ms | 0 | 4; the worst p50 fell from 513 to 70 ms |

With nodes of one core and 8,000 independent writers at one event/s, the limit of half the processors for handshakes limited nothing. The
writers were still connecting when the load began, and almost nothing was saved. Now a node starts 250 handshakes a second for each core, skips
those whose client has left, and a writer needs one connection for its state and its entries. With 70 s to connect and a pause of the leader,
39 of about 240,000 events failed, and the pause was over in 3 s. But the p50 was 1.2 s and the p99 7.1 s, from two slow periods of about 10 s
whose cause I did not find. The run in which the load meets the connecting writers was not repeated.

## Uploads

Entries of 1,000 events cost a replica one signature, and a view 1,000 reductions. A window counted in events does not help, since the
replicas keep up: one writer saved 827,000 events/s, and its view's p99 was 10.3 s. With 4 µs between the events beyond an entry's first, it saves
233,000/s, and the view's p99 is 70 ms above the receipt's. The limit applies on each replica.

## Cost on one machine

Everything on one machine of 8 cores, with 512-byte payloads, shared clients and 2.5 ms proposals, in three alternating runs. The new code includes
verified receipts and all other changes up to 2a1a1dc.

| Run | Commit 85b67b1 | New |
|---|---|---|
| Maximum rate of one shard, in thousands/s | 168, 198, 200 | 168, 178, 180 |
| Of 16 shards | 99, 143, 153 | 129, 125, 130 |
| Visible p99 at 10,000/s from 2,000 connections, in ms | 75, 12, 14 | 13, 14, 16 |

## One machine, after pacing by latency

At 6e76771 (`batching.md`, `failover-under-load.md`), without AVX-512, in three alternating runs. `docs/performance.md` has the commands.

| Maximum rate, in thousands/s | One shard | 16 shards |
|---|---|---|
| Commit 85b67b1 | 249, 302, 312 | 223, 289, 282 |
| New | 261, 286, 290 | 244, 262, 251 |
| New, with `GOGC=100` in place of the heap's headroom | 248, 272, 253 | 246, 266, 256 |
| NATS without fsync | 127, 129, 128 | 299, 330, 333 |

So the headroom gains 5 to 14% on one shard, and nothing on 16. The nodes' 12 cores are 90 to 95% busy. In a profile of 16 shards no new
function is large: the copy into a bundle takes 1.3%, and the responses with their proofs 1.6%. The loss of 11% there remains.

| At 40,000/s from 2,000 connections | Ack p50, ms | Visible p99, ms | Stolen cores |
|---|---|---|---|
| Commit 85b67b1 | 4.6, 4.0, 4.3 | 75, 11, 13 | 0.8, 0.0, 0.3 |
| New | 9.5, 5.4, 6.4 | 44, 103, 21 | 2.3, 0.1, 0.9 |
| New, with `GOGC=100` | 6.4, 5.8, 6.5 | 28, 30, 35 | 0.7, 0.3, 0.9 |
| New, with that commit's shared clients | 5.9, 5.0, 5.2 | 18, 14, 140 | 0.4, 0.0, 0.1 |

Independent writers take 10 cores of the same machine, against 3 for that commit's. **Open:** the runs with 103 and 140 ms had a stall without
stolen cores. It was not traced, so it may be the one of `batching.md`. Both had the headroom, and none of the three without it had one, which is too few to tell.
