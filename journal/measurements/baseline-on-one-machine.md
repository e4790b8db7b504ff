# Where the time goes on one machine (8709d7a4)

This is the baseline for work on the views' tail and on the production state. **Two slow machines of six reproduce the tail of the [full load](full-load-of-8709d7a4.md):** half of the views have an event after 13 ms, and the last after 5.6 s.
**The production workload fails at 40,000 events/s**, with 99% of its appends. At 10,000 it takes the nodes twice the cores that the default workload takes at 40,000.

## Method

The product is 8709d7a4. Only the benchmark is newer: `internal/tools/bench`, `internal/tools/devcluster` and `cmd/chainlog/bench*.go` of 07a9ac07, with the changes of dce224af, which add the [tracing of stages](../decisions/benchmark.md#stages).
For the default workload, `bench --server-executable` runs the nodes and views of an unchanged 8709d7a4.

```sh
export CHAINLOG_DISABLE_AVX512=1
chainlog bench --rate 40000 --writers 3200 --keys 1440000 --views 12 --view-machines 6 --warmup 2s --duration 30s --trace
# slow:       --slow-views 0.33 --slow-link-mbit 1000
# production: --workload production --rate 10000
```

The machine had 32 virtual AMD EPYC cores. Each views' machine is a process with two views and `GOMAXPROCS=2`, so a slow one leaves a view half of a core. **Each table is one run**, of 30 s, with under 0.4 stolen cores.
No run had a violation. The limit is about 6 ms for three hops and a sync, since loopback adds nothing; a stop of up to 50 ms makes it 56 ms for a slow machine's p99.

## Phases

Saved events, in ms from their scheduled time: p50, p99.

| Workload | Receipt | First view | Half of the views | 90% | The last view | Read p99 |
|---|---|---|---|---|---|---|
| Default, 40,000/s | 7.0, 15 | 11, 19 | 12, 21 | 14, 27 | **15, 32** | 27 |
| With slow machines | 7.4, 16 | 12, 43 | 13, 63 | 5,323, 8,480 | **5,558, 9,348** | 8,389 |
| Production, 10,000/s | 6.6, 28 | 9.8, 31 | 11, 36 | 13, 57 | **14, 72** | 146 |
| With slow machines | 6.5, 27 | 10, 44 | 11, 50 | 53, 259 | **77, 326** | 783 |
| Production, 40,000/s, on 4 machines: the 0.9% that were saved | 2,262, 3,451 | 1,842, 3,341 | 1,862, 3,377 | 1,902, 3,377 | 1,923, 3,414 | Infinite |

| Workload | A machine's own visible p50, p99: half of the machines | 90%, and the last | The last view without the slow machines |
|---|---|---|---|
| Default | 13, 25 | 14, 26 | |
| With slow machines | 13, 73 | 5,558, 9,348 | 14, 95 |
| Production | 11, 50 | 12, 55 | |
| With slow machines | 12, 52 | 53, 302 | 13, 56 |

## What the machines did

A process's shares are of one core, as a mean over its role.

| Workload | Process | Computing | System | Runnable | Page faults a second |
|---|---|---|---|---|---|
| Default | Node | 128% | 57% | 88% | 6,000 |
| | Two views | 117% | 17% | 21% | 6,200 |
| | 1,600 writers | 239% | 62% | 103% | 5,400 |
| With slow machines | Node | 132% | 63% | 91% | 6,700 |
| | Two views | 118% | 18% | 20% | 6,200 |
| | **Two slow views** | 77% | 13% | 18% | **13,700** |
| Production | Node | 294% | 106% | 186% | 10,400 |
| | Two views | 78% | 19% | 40% | 1,200 |
| | 1,600 writers | 111% | 35% | 93% | 4,300 |
| With slow machines | Two slow views | 62% | 12% | 27% | 800 |
| Production, 40,000/s | Node | 387% | 225% | 452% | 61,100 |
| | 1,600 writers | 210% | 121% | 279% | 27,500 |

| The whole machine | Computing | System | Network | Stolen | Idle | Disk busy |
|---|---|---|---|---|---|---|
| Default | 49% | 12% | 0% | 0% | 37% | 34% |
| With slow machines | 47% | 13% | 0% | 0% | 38% | 33% |
| Production | 49% | 16% | 0% | 1% | 33% | 29% |
| With slow machines | 48% | 15% | 0% | 0% | 35% | 27% |
| Production, 40,000/s | 51% | 29% | 0% | 0% | 19% | 2% |

## Why the last were last

- **Default, slow.** A slow machine had the last view of every event. It used 0.9 of the one core that its stops leave, and faulted in twice as many pages as the others, as the slowest machines of the full load did.
  The runs do not separate the stops from the capped link. The other views' p99 tripled, from 32 to 95 ms.
- **Production.** A view takes 48 µs for an event, against 17 on the default workload at four times the rate. That includes its reads and its smaller batches. The three nodes take 12.0 cores, against 5.6.
  Conditions took 22 ms (55), and 27% of them correctly failed, since each of the two writer processes learns only from its own answers.
- **Production at 40,000/s** asks for 2,000 conditions a second. 9 of 60,135 got an answer, no receipt came for 36 s, and 11,962 of 11,965 reads failed. The nodes took 18.4 cores while their disks were idle.
  The load generator was itself 1.2 s late, so this run shows the collapse, but not the rate at which it begins. That was not repeated with slow machines.

## Stages

Mean and p99, in ms.

| Stage | Default | Production | Default, with 8 cores stolen |
|---|---|---|---|
| `schedule` | 0.39, 2.7 | 0.49, 3.8 | 22.6, 235 |
| `prepare` | 0.01, 0.1 | 0.55, 16.2 | 0.02, 0.1 |
| `window` | 0.00, 0.0 | 0.00, 0.0 | 13.4, 225 |
| `sign` | 0.03, 0.1 | 0.04, 0.1 | 0.08, 0.4 |
| `network` | 0.06, 1.3 | 0.05, 0.2 | 4.2, 78 |
| `admission` | 1.85, 4.5 | 1.68, 4.1 | 12.8, 46 |
| `queue` | 0.29, 1.2 | 0.17, 1.9 | 5.2, 36 |
| `check` | 0.42, 1.4 | 0.75, 4.0 | 5.3, 32 |
| `replicate` | 2.52, 6.8 | 2.56, 8.6 | 23.5, 101 |
| `apply` | 0.32, 1.0 | 0.16, 0.7 | 1.9, 15 |
| `head` | 0.41, 2.0 | 0.39, 2.1 | 3.4, 27 |
| `respond` | 0.41, 1.5 | 0.28, 1.1 | 3.6, 18 |
| `receive` | 0.39, 2.1 | 0.32, 2.6 | 12.5, 126 |
| `verify` | 0.25, 1.4 | 0.21, 1.0 | 6.2, 52 |
| `callback` | 0.00, 0.0 | 0.01, 0.0 | 0.04, 0.1 |
| `delivery` | 5.33, 11.7 | 5.11, 23.7 | 451, 1,302 |
| `slowest_view` | 2.92, 13.3 | 4.17, 35.7 | 498, 1,467 |

The former `writer` stage is 2.6 ms on a quiet machine, and 71% of it is the wait for the node's round. With a quarter of the cores stolen it is 49 ms, near the 35 to 45 of the full load.
That has four similar parts: the Writer's window, the node's round, which grows while the node lacks CPU, the writers' process reading its sockets, and the rest. Separate machines have not been traced.

## The other runs

All use the default workload at 40,000/s. The first four ran while the host was busy, so they are no baseline.

| Views' machines | Duration | Stolen cores | Receipt | The last view | Without the slow machines | Failed reads |
|---|---|---|---|---|---|---|
| 6 | 30 s | 7.2 | 148, 7,528 | 10,418, 18,495 | | 18% |
| 6, two slow | 30 s | 7.9 | 55, 274 | 18,296, 22,968 | 289, 1,144 | 28% |
| 6 | 60 s | 8.3 | 76, 617 | 951, 2,810 | | 0 |
| 6, two slow | 60 s | 4.1 | 17, 48 | 19,314, 27,912 | 37, 519 | 27% |
| 4, with `GOMAXPROCS=4` | 30 s | 0.19 | 11, 63 | 18, 1,026 | | 0 |
| 4, one slow, at 2,000 Mbit/s | 30 s | 0.01 | 7.3, 16 | 153, 591 | 13, 69 | 0 |

A slow view with two thirds of a core, in the last row, keeps up. The run before it was the first on its machine, and all of its views had a p99 near 1 s; the cause was not found.
