# Where the time goes at the full load (8709d7a4)

This is an independent model-run measurement.

**The log carries the brief's load, and the views do not.** 250,281 events/s were acknowledged without a failed append, and 16.9 million receipts and 3,000 digests were right.
But the key number is **33 s against a limit of about 0.12 s**, and 1% of the writers' reads of their own events failed.

## Method

14 countries, 200 shards, 20,000 writers and 3,000 views, with defaults, for 60 s. The views started empty, and one machine in eight ran a profile.
**Each row is one run.** Clocks add up to 50 ms of error in this run, and 10 in the next two.

The 247 machines had 1,188 virtual AMD EPYC cores with AVX-512: 42 for nodes, 26 for writers and 179 for views. The busiest shard's 200 views were three to a machine of 4 cores.
The network is a tunnel in user space, with an idle round trip of 1 to 3 ms. The slowest machines lose over half of their CPU time to other tenants.

**The limit** is an estimate of 26 ms at the median and **116 ms at p99**. That is 6 ms for three hops and a sync, plus the delay of a bare TCP broadcast of the same bytes to the slowest machine, which was 20 and 110 ms.
That floor is from another set of 23 machines, since its run on this set failed. Earlier sets of about 64 machines had a p99 of 278 and 903 ms, so the limit may be several times higher here.

## Phases

Times from an event's scheduled send, in ms: the typical event, and the slowest 1%.

| | Receipt | First view | Half of its views | 90% | The last view |
|---|---|---|---|---|---|
| **All shards** | 58, 553 | 58, 1,143 | 71, 4,240 | 108, 30,438 | **223, 33,193** |
| The busiest, 40,000/s | 89, 427 | 97, 400 | 116, 441 | 218, 891 | 9,450, 16,596 |
| Others from 2,000/s | 52, 702 | 52, 604 | 63, 5,209 | 99, 31,105 | 351, 34,663 |
| Below 2,000/s | 51, 383 | 48, 2,030 | 59, 5,868 | 73, 14,417 | 76, 15,552 |
| All shards, with 1,136 views on the same machines; 40 s | 47, 465 | 42, 367 | 49, 387 | 63, 460 | 77, 1,331 |

By machine, its own slowest view's p99 was 451 ms at half of the machines, 1,965 at 90% and 35,422 at the last. With 1,136 views it was 274, 610 and 1,532.

| The busiest shard's mean, ms | `schedule` | `writer` | `queue`, `check` | `replicate` | `apply`, `head`, `respond` | `delivery` | `slowest_view` |
|---|---|---|---|---|---|---|---|
| 3,000 views | 3.5 | 45 | 5.6 | 47 | 12 | 266 | 7,780 |
| 1,136 views | 6.5 | 35 | 2.8 | 33 | 7.6 | 23 | 448 |

## What the machines did

Mean shares of their cores' time over the run. *Network* is the busy time outside the product's processes. Idle nodes wait for their peers, and idle views for pages.

| Machines | Computing | Own system calls and page faults | Network | Stolen | Idle | Disk busy |
|---|---|---|---|---|---|---|
| The busiest country's nodes, 8 cores | 24% | 9% | 19% | 12% | 36% | 28% |
| Small countries' nodes, 4 cores | 22% | 10% | 20% | 23% | 25% | 25% |
| The busiest shard's views, 4 cores | 38% | 9% | 11% | 15% | 27% | 4% |
| Small countries' views, 8 cores | 35% | 11% | 5% | 15% | 33% | 7% |
| Writers, 4 cores | 28% | 9% | 13% | 22% | 28% | 0% |

The views took 419 cores for 22.5 million deliveries a second: 15.5 µs each on the busiest shard, and 22 in the small countries. A small country's node takes about 100 µs for an event, against 10 when saturated.

## Why the last were last

56% of the events took over 150 ms. For 70% of those, the last view was on one of eight machines.

| Machine | Its p50 | Stolen cores | Idle cores | Page faults a second | Disk writes |
|---|---|---|---|---|---|
| Typical, busiest shard | about 0.1 s | 0.6 of 4 | 1.1 | 5,900 | none |
| The slowest of that shard | 9.5 s | **0.2** of 4 | 0.6 | **17,400** | none |
| The slowest of the second shard | 13.4 s | 0.8 of 4 | 0.2 | 8,400 | none |
| Typical, small country | | 1.2 of 8 | 2.7 | 13,000 | 7 MB/s |
| The slowest of those | 30.4 s | 3.8 of 8 | 0.7 | **40,300** | **24 MB/s** |
| Another | 4.5 s | 1.9 of 8 | 0.7 | **33,600** | **62 MB/s** |

1. **A slower machine runs out of CPU, and its views then do more work.** They fault in up to three times as many pages, and some keep saving their state. A first touch of a page has cost 18 µs on such machines.
   Whether the faults cause the lag or follow it was not isolated.
2. **Less CPU alone is not enough.** With a third of the views the p99 is 1.3 s, and the last machines are those that lose over half of their time. One view that was 6 s behind needed 35 s to catch up, on a machine with an idle core.
3. **Reads failed beside current views.** 1,559 of 149,946 failed, although most views of their shard had the position.
4. **Receipts wait for the slowest replica's machine.** In the busiest country, a small UDP packet's round trip was 4.7 ms (p99 18) between two nodes, and 13 to 15 (39 to 83) to the third. The two could commit alone, but a receipt took 89 (427).
   The writers' machines were 72% busy or stolen, so part of `writer` is the load generator's.

## Limits and faults

| Run, on the same machines | Result |
|---|---|
| One node of each country is killed for 14 s; 1,136 views | 13 countries had no failed append, with gaps of 235 to 836 ms. The busiest shard's ack p50 went from 46 ms to 75–160, and to 320 after the node's **return**. In the 14th, a survivor had 45% of its CPU: **46,170 appends failed**, with an ack p99 of 24 s. |
| 750,000 events/s from 60,000 writers, without views; 20 s | 690,000/s were acknowledged. 13 countries failed 365 appends, though five of them had a p99 of 4 to 14 s. That 14th **failed half** of its 71,000/s. |
| 2,600 views start with empty disks | Rows loaded: half after 11 s, 90% after 31, the last after 51. Serving: **28, 65 and 111 s**; on the busiest shard 67, 94 and 111. Its slowest view then stayed 20 to 30 s behind. Nine more views and three writers' machines had not reported after 120 s. Views received 1.6 TB, 7% of it from replicas. The limit is an estimated 4 s: 200 MB of states at 100 MB/s, and building the rows. |

## One country on 34 other machines

| Run | Receipt | Last view | Finding |
|---|---|---|---|
| Three views on a machine | 32, 135 | 109, 1,169 | |
| One view on a machine; three runs | 30 to 46, 110 to 161 | 64 to 103, 187 to 1,671 | One view that needs 0.75 core falls behind on a machine that keeps 1.6 to 2.7 of its 4. A second's ack p99 rises from about 60 to 120–340 ms after the checkpoint at 2^20 entries, when the attesters upload. |
| The nodes' data in memory | 30, 218 | 161, 2,312 | **The disk is no cause.** A sync takes 0.9 to 1.8 ms. The round trip between replicas is 4 to 6 ms under load, and 1 when idle. |
| Idle cores spin | 55, 132 | 225, 891 | Worse, and the same machines lose time. **Halting cores is no cause.** |
| 600 connections in the plan, in place of 20,000 | 48, 882 | 103, 983 | The writers gathered on one replica, and `writer` took 98 ms. A busy Writer, such as a broker's gateway, is slow. This says nothing about moving connections to other machines. |
| A node is killed for 14 s, while the others lose a third of their CPU | 257, 15,552 | 400, 15,722 | 4,696 appends failed. Receipts still took 5 to 10 s long after its return. |
| 87 views restart **with their caches**, at 80% of the load | 53, 404 | | Half had stopped after 5.6 s, loaded after 9 and served after **17**; the last after **66**. |

## One machine

Three runs of each commit alternated on 32 cores without AVX-512. The median (worst).

| | 9733fbd | 8709d7a4 |
|---|---|---|
| Maximum rate against NATS JetStream without fsync, one shard | 2.22x (2.14) | 2.23x (2.20) |
| 16 shards | 0.86x (0.85) | 0.87x (0.80) |
| `--rate 40000 --writers 3200 --keys 1440000 --views 8`: visible p99, ms; cores of views and nodes | 44 (695); 6.9, 6.4 | 44 (441); 6.9, 6.3 |
| `--rate 3000 --writers 400 --shard-count 200 --views 400`: visible p50, p99; cores of nodes | 8.6, 81; 5.0 | 8.6, 78; 5.2 |
