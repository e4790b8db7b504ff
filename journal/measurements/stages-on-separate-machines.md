# Where a receipt's time goes on separate machines

## Question

With the busiest country's load on separate machines, c66c6c6 took 44 ms for a receipt on a network of 2 ms. On one machine the nodes' stages sum to 8.5 ms,
and loopback has no queues. Which stages hold the rest, and how much of it do the writers' packets cause? The smallest set that answers this has that country's
three nodes, its writers' machines and a few views.

## Method

Commit 4752769. Three nodes of 8 cores, six writers' machines and eight views' machines of 4, all virtual AMD EPYC without AVX-512, joined by a tunnel in user space.
`bench plan --only-countries nl --shard-count 200 --rate 250000 --writers 20000 --keys 9000000 --views 435 --warmup 5s --duration 20s --trace`: 15 shards,
49,668 events/s, 3,984 connections and 47 views, 19 of them on the busiest shard. One run each; means in ms. No run had a violation.

## Result

| Stage | Busiest shard | Other shards | Busiest, 14 connections | Floor, estimated |
|---|---|---|---|---|
| `schedule` | 1.1 | 0.6 | 0.7 | 0 |
| `writer` | 8.7 | 7.4 | 12.5 | 2.5: one round trip, a signature and two checks |
| `queue` | 1.0 | 12.6 | 1.8 | 0 |
| `check` | 0.8 | 0.5 | 3.0 | 0.3 |
| `replicate` | 16.8 | 10.6 | 22.2 | 5.5: three hops and one sync |
| `apply` | 0.7 | 0.1 | 1.4 | 0.3 |
| `head` | 2.5 | 6.4 | 8.9 | 1.1: one hop |
| `respond` | 0.9 | 0.6 | 1.1 | 0.2 |
| `delivery` | 5.9 | -1.4 | 17.3 | 3 |
| `slowest_view` | 9.1 | 1.0 | 49.7 | |
| Ack p50, p99 of all shards | 28.5, 111 | | 43.9, 148 | |
| Visible p50, p99 of all shards | 39.4, 153 | | 72.2, 465 | |
| Cores that the nodes lost to the hypervisor | 0.8, 0.1, 0.1 | | 2.8, 1.8, 0.3 | |

- Replication is half of the busiest shard's receipt, at three times its floor. A node synced 287 times a second, for 2.2 ms each.
- Quiet shards spend 19 of their 39 ms in `queue` and `head`, which is where rounds wait.
- A node's machine used 1.8 cores in user space and 2.3 in the kernel. The node itself used 2.7, and allocated 270 MB/s.
- A plain TCP echo with the same 40,000 requests a second on 3,200 connections had a p50 of 2.3 to 2.5 ms on four of the six clients, and 4.6 and 11.4 on the others.
  So the writers' packets alone do not fill the network's queues.
- The run with 14 connections was meant to show the gain of fewer packets. It shows nothing, because the nodes lost five cores to the hypervisor in it.
- In a third run, with profiles, one node lost 4.9 of its 8 cores. 59,357 appends failed although two nodes were healthy. Slow machines are thus the normal case here.

## Second question

One machine with emulated delays shows a gain from node-wide rounds, but has neither the hypervisor's stalls nor the older cores' caches. Do rounds, admission by delay
and the new curve arithmetic gain on the same 17 machines, and does a healthy node get a verdict of slowness there?

## Second result

4752769 (old) and 98850bf (new) alternated on one set of machines, with the same plan. No run had an error or a violation. Times are in ms.

| Run | Ack p50, p99 | Visible p50, p99 | `writer`, `replicate` | Other shards' `queue` | Views' cores | Cores that the nodes lost |
|---|---|---|---|---|---|---|
| Old | 47, 153 | 2,809, 5,439 | 15, 27 | 15.7 | 17.4 | 1.6, 0.2, 0.5 |
| New | 44, 280 | 86, 451 | 20, 28 | 2.3 | 16.5 | 1.5, 0.3, 0.0 |
| Old | 56, 396 | 90, 375 | 22, 37 | 16.4 | 16.6 | 1.1, 0.2, 2.5 |
| New | 61, 578 | 108, 548 | 39, 34 | 2.8 | 15.5 | 3.0, 0.0, 1.0 |
| Old | 38, 143 | 57, 207 | 12, 21 | 16.1 | 16.1 | 0.2, 0.6, 1.2 |
| New, with profiles | 42, 137 | 63, 179 | 15, 23 | 1.6 | 16.2 | 1.1, 0.1, 0.9 |

An earlier series gave only one result, because its script started the next run's clients too early: the old commit had an ack p50 of 55, a p99 of 326 and a visible p99 of 1,902.

- **The busiest shard's receipts gained nothing**, and their p99 was worse in two of three pairs. Quiet shards lost 14 ms of `queue`, of which other stages took some back.
- The kernel's smoothed round trip on the connections between replicas (`ss -ti`) was **6 to 23 ms under load, against a minimum of 0.8 to 1.4**. That includes delayed acknowledgements,
  but at one or two batches every 3 ms it is mostly a queue outside the node. Three such hops and a sync explain `replicate`, and two explain `writer`.
- So the conclusion from the echo was too strong: it had the writers' packets, but not the bytes of replication and of the stripes beside them.
  Fewer packets and bytes on the replicas' machines, and fewer hops, remain to be tried. Shorter waits inside the node cannot gain here.
- In the second new run, the three nodes' syncs took 5.3, 1.0 and 2.2 ms.
- The first node's log shows no change of the busiest shard's leader during any new run's load.

One further run restarted 17 of the busiest shard's views with empty disks (`--history-factor 1 --restart-views --duration 40s`), two or three on each machine of 4 cores.
Half had loaded their rows after 21 s and all after 27. Half served after 37 s and all after 44; the load ended 30 s after the restart. Meanwhile ack p99 was 286 ms,
and serving views fell up to 8.3 s behind. Replicas sent 12% of the bytes. Reads of cold keys had a p99 of 46 ms.

## Third question

Do packets or bytes raise the round trip between replicas, and whose: the writers', replication's or the stripes'? Loopback cannot show this.
On the same 17 machines, each run removes one of them: few connections, small payloads, or no views.

## Third result

Commit c6b8505, one run each, none with an error or a violation. Times are in ms.

| Run | Ack p50, p99 | Visible p50, p99 | `writer`, `replicate` | Cores that the nodes lost |
|---|---|---|---|---|
| Default | 40, 135 | 55, 158 | 13, 25 | 1.7, 1.3, 0.1 |
| 75 connections | 25, 122 | 40, 156 | 13, 9 | 1.2, 0.7, 0.0 |
| Payloads of 32 bytes | 23, 59 | 30, 230 | 8, 13 | 1.1, 0.5, 0.0 |
| No views | 24, 101 | | 11, 13 | 0.4, 0.1, 1.1 |

Removing any one of the three halves `replicate`, as a shared queue near saturation would. In the default run, the first node received 33,000 packets and 37 MB a second,
and sent 29,000 packets and 48 MB.

## Fourth question

Does ack p50 fall on those machines if the busiest shard's leader passes its writers to the followers?

## Fourth result

No, so the change was not kept. The variants alternated on another set of 17 machines, whose nodes lost at most 0.6 cores, with `--warmup 20s --duration 12s`. No run had an error or a violation.

| Pair | The leader keeps its writers: ack p50, p99; visible p99 | It passes them on |
|---|---|---|
| 1 | 29, 134; 137 | 35, 216; 191 |
| 2 | 21, 75; 106 | 21, 65; 74 |
| 3 | 20, 44; 60 | 25, 111; 98 |

`head` fell by 1 ms, and `writer` rose by 1 to 6. The followers' machines probably took over the queue. Only further machines can take the writers' packets off the replicas.

## Fifth question

Seventeen machines hold only 19 of the busiest shard's 200 views. What are the latencies with all 527 views of two countries, on the 90 machines on which c66c6c6 had a visible p99 of seconds?

## Fifth result

Three runs of 60 s, with a build that included an unfinished change of the admission, which is not on main. No append failed, and there was no violation.
Ack p50 was 32, 64 and 42 ms, and p99 163, 289 and 223. The results of twelve machines with the small shards' views were lost in the transfer, so these runs have no visible p99.
The busiest shard's `slowest_view` stage had a mean of 27.5 s, 16.4 s and 109 ms. Some view machines lost about 2 of their 4 cores to the hypervisor.

## Sixth question

On the same layout at `9733fbd`, with every result: is the lag that of a few machines or of most, and how far is it from the floor on those machines?
What limits the three failures (a paused leader, views that start with empty disks, and the erasure of half of the keys) with 200 views of one shard? One machine holds about 12 such views.

## Sixth result

One run each, without an object store. The machines were noisier than before: the floor (4 of 6 stripes, 20 s, on the busiest shard's 64 view machines) had a p50 of 156 ms and a p99 of 903 on the slowest machine,
and a p99 of 104 over all. No run had a violation.

| Run | Ack p50, p99 | Visible p50, p99 | Notes |
|---|---|---|---|
| Steady, 60 s | 102, 1,072 | 29,148, 37,393 | No append failed; 1,042 of 38,929 reads did. Two of the busiest country's nodes lost 3.6 and 1.9 of 8 cores. The other country's shards had an ack p50 of 30 to 42. |
| Half of the keys are erased | 65, 750 | 30,438, 46,942 | Tombstones took 20 s and compaction 33. No append failed. |
| The leader is paused for 20 s | | | Invalid. Each node decided for itself whether it led, and the leadership moved between two decisions, so two of three were paused. The country refused appends for 20.4 s. In the other, where one node was paused, 4 appends failed, and the shards' longest gaps were 245 to 898 ms. |
| Views start with empty disks | | | Invalid for T7. The history took 17 s longer than allowed for, so four of eight writers' machines never started. At the remaining half of the load, half of the views served after 29 s and the last that reported after 70. Ten did not report: they found no snapshot with two attestations. |

The lag is that of a few machines. In the steady run, 54 of 64 had a visible p50 within 80 ms of the ack p50. The two that were 10 and 32 s behind had lost 1.8 and 2.3 of their 4 cores, and three views need about 2.
The slowest fell 18 s behind in the first seconds, and then nearly kept pace. So the cost of an event in a view that is behind, and of a view's first seconds, decides this measure.

## Seventh question

Do a compressed backlog, less relaying by saturated views and the changes to admission keep the slowest machines within seconds? And what do the failures of the sixth result, which were invalid,
and a killed leader, a backlog upload and a country that is cut off cost on this layout? The slice is too far from its target to justify the full load.

## Seventh result

[Many machines](../../docs/scale.md) has the figures, at `aa5aa46`. The slowest machine stayed within 6.4 s in the three steady runs, against 37 in the sixth result. That is not an attributable gain:
the floor's p99 also fell from 903 to 278 ms, and no older build ran on the same machines. One machine had four views and lost 0.2 to 2.3 cores. It was the one that did not report after the upload and the erasure.
While the other country was cut off, that machine lost 2.1 cores, and the busiest shard's visible p99 was 27 s; its receipts were normal.

| Steady run | `writer` | `queue` | `check` | `replicate` | `apply` | `head` | `respond` | `delivery` | `slowest_view` |
|---|---|---|---|---|---|---|---|---|---|
| 1 | 11.4 | 1.5 | 0.9 | 21.2 | 0.9 | 2.8 | 1.2 | 36 | 1,545 |
| 2 | 8.8 | 1.1 | 0.6 | 15.0 | 0.6 | 2.1 | 0.8 | 27 | 1,104 |
| 3 | 6.8 | 0.6 | 0.4 | 11.7 | 0.5 | 1.8 | 0.6 | 26 | 1,665 |

The erasure's run ended too early for the machine that erased and checked the busiest shard, which had needed 53 s for tombstones and compaction in the sixth result. Whether it was only slow is not known.
