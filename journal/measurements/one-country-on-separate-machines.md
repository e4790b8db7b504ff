# One country on separate machines

## The questions

On one machine the receive path, the choice of replicas and slow machines can only be imitated: loopback has no delay, and a first touch of a page is cheap.

1. With the slowest replica left out and the fan-out's dead ends removed (dc62ca92), what do receipts and the slowest view take, beside 8709d7a4 on the same machines?
2. Which part of the former `writer` stage is large there, and what does a slow machine's view spend its time on?
3. What does a node's death and return cost at that load?
4. Does the production workload, which failed at 8709d7a4, run there at b37923e6, and what do the new receive path and admission change?
5. At b0d873c0: T1 and T2 in three runs that alternate with 8709d7a4, and how long do the views' restarts take, with caches and with empty disks?

The smallest cluster that has shown the tail is the busiest country with a third of its views' machines: 34 machines with 148 cores. The restarts of question 5 were not run, for lack of time.

## Method

15 shards, 49,668 events/s, 3,984 writers and 117 views, of which 67 follow the busiest shard, three to a machine. Nodes have 8 cores, and the other machines 4, with AVX-512. Runs last 60 s after 10 s of warmup, or 40 s with a fault.
Each set of machines was new, so compare only within a set. Sets B and C have 10 writers' machines in place of 6, because a single one had set the tail in A. That is 16 cores more than the full load gives this country.
8709d7a4 ran with the benchmark of [the baseline](baseline-on-one-machine.md), whose readers know one view and not three. **Each row is one run.** None had a failed append, a failed read or a violation.

Four runs of set C are left out, through my mistake: I started them on a fixed schedule, so the next run replaced the nodes during the previous one's final check. The one partial report had a receipt p99 of 486 ms and a last view's of 3,234, without two writers' machines.

**The limit** is the floor's p99 to the slowest machine plus 6 ms: 98 ms in set A and 123 in set C. Set B has no floor.

## Phases

Times from the scheduled send, in ms: p50, p99.

| Set | Run | Receipt | Half of the views | 90% | The last view | Read p99 | Stolen: nodes, writers, views |
|---|---|---|---|---|---|---|---|
| A | dc62ca92 | 38, 299 | 47, 196 | 52, 200 | 59, 213 | 387 | 15, 12, 4% |
| | 8709d7a4 | 30, 359 | 38, 230 | 43, 238 | 52, 251 | 465 | 8, 15, 2% |
| | dc62ca92, a node killed for 14 s | 118, 680 | 133, 665 | 140, 695 | 151, 734 | | 18, 16, 2% |
| B | b37923e6 | 32, 90 | 46, 95 | 52, 102 | **62, 153** | 108 | 3, 7, 3% |
| | Production workload | 63, 233 | 77, 216 | 87, 230 | **106, 340** | 409 | 6, 10, 4% |
| | A node killed for 14 s | 59, 192 | 75, 204 | 84, 213 | 107, 333 | 220 | 4, 10, 5% |
| C | 8709d7a4 | 213, 4,240 | 230, 4,149 | 363, 4,286 | 1,944, 6,062 | 4,574 | 22, 17, 7% |
| | b0d873c0 | 57, 1,004 | 70, 1,015 | 84, 1,026 | 141, 1,194 | 1,026 | 12, 16, 7% |
| | 8709d7a4 | 32, 183 | 42, 170 | 54, 198 | 103, 604 | 308 | 7, 11, 4% |
| | b0d873c0 | 35, 695 | 49, 718 | 59, 726 | 85, 1,015 | 726 | 10, 21, 5% |
| | 8709d7a4 | 52, 431 | 63, 396 | 89, 446 | 396, 3,930 | 1,390 | 14, 16, 9% |
| | b0d873c0 | 66, 471 | 81, 441 | 106, 476 | 259, 1,764 | 513 | 18, 19, 9% |

Sets B and C ran with the allowance for stalls that [is now off by default](../decisions/overload.md), so the final defaults have not run on separate machines.

## What the machines did

| Set B | Computing | System | Network | Stolen | Idle | Disk busy |
|---|---|---|---|---|---|---|
| Nodes; with the production workload | 26; 31% | 9; 9% | 24; 23% | 3; 6% | 38; 31% | 24; 23% |
| Views | 32; 41% | 6; 5% | 10; 9% | 3; 4% | 47; 40% | 8; 8% |
| Writers | 17; 18% | 7; 7% | 13; 13% | 7; 10% | 55; 51% | 0 |

| The busiest shard's mean, ms | `schedule` | `network` | `admission` | `queue`, `check` | `replicate` | `apply` to `respond` | `delivery` | `slowest_view` |
|---|---|---|---|---|---|---|---|---|
| B, default | 0.9 | 5.2 | 4.5 | 2.4 | 17.5 | 4.8 | 14 | 20 |
| B, production | 1.1 | 8.8 | 10.2 | 9.8 | 33.0 | 9.7 | 16 | 38 |
| C, the three runs of 8709d7a4 | 10, 4, 14 | 32, 8, 12 | 15, 5, 7 | 41, 3, 4 | 83, 19, 30 | 29, 5, 9 | 111, 14, 51 | 2,009, 122, 949 |
| C, those of b0d873c0 | 50, 34, 21 | 12, 9, 14 | 8, 4, 8 | 4, 2, 5 | 28, 18, 35 | 9, 5, 10 | 18, 14, 27 | 105, 85, 330 |

## Why the last were last, and what stands in the way

- **The slowest view's lag fell** in each pair of set C, from a mean of 949 to 105 ms at the median run. Its machine lost 19 to 55% of its CPU time, and no longer faults in more pages than the others. Stolen time differs between neighboring runs, so this is no precise ratio.
- **A receipt is round trips.** Between loaded nodes a UDP round trip takes 5 to 6 ms, and took 9 to 11 during the production run, against 1 to 2 when idle. The tunnel takes two of a node's eight cores for 70,000 packets a second, mostly the writers'.
  `replicate` is about three such round trips. So the median of 30 ms is missed by 2 ms on quiet machines and by 33 in the production state; fewer hops, or other machines for the writers' packets, would have to bring it.
- **The receipts' tail in sets A and C is mostly the load generator's.** In each run of b0d873c0, the worst writers' machine lost 59 or 60% of its time, and `schedule` alone had a p99 of 351 to 951 ms. The median writers' machine had a receipt p99 of 97 to 277 ms, against 145 to 4,286 at 8709d7a4.
  The total is still worse than the release's in two of the three pairs, and the runs do not exclude that the Writer costs more.
- **A returning replica catches up slowly.** In set B it was still 158,000 positions behind after 16 s, and the receipts' median was 80 to 110 ms meanwhile, against 45 before the kill. In set A it had applied nothing after its checkpoint in 13 s.
- In set A, a node that lost a third of its time was left out and returned every 7 to 14 s. Relapses now hold for longer, which has not run there.
- The report's bytes sent were three times too high up to dc62ca92, since it summed a tunnel's interfaces.
