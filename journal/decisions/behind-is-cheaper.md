# What a view omits while it is behind

**Problem.** At the full load the slowest view's p99 was 33 s. The slowest machines wrote 24 to 62 MB/s of saved state while their views lagged, and each written page is also a page to fault in.

## The rule

The consumer has one signal, `IsBehind`. A save and the payload loader check it at each step, and wait. `view/behind.go` has the invariants.

| Option | Verdict |
|---|---|
| Abort a save | A save of all rows starts over, so a view at the edge would repeat it for ever. |
| Check only when a save starts | A save lasts up to tens of seconds, and a machine slows down within one. |
| **Pause where the work is** | Chosen. The save's [budget](save-budget.md) still ends it if too much has changed meanwhile. |
| A timer that forces a save | Nothing depends on one: shared memory has the rows, `Close` saves if it must, and a tombstone deletes the saved state. |

An attester keeps loading payloads, because its snapshots need them. So does a view in which a read has waited a second for the replicas.

The payload loader first looked for incomplete pages through a capture. That copied and sorted every row (0.56 µs each without its payload), and each event meanwhile saved its row's preimage.
It did so after every restart of rows that derive from a snapshot. The scan now reads rows in place and stops at a page's first missing payload, so it can pause too.

## Cores

`internal/tools/viewbench` at dc62ca92, 200,000 events behind, with four processors and without AVX-512; one run each:

| Workload | µs an event | Events/s | Cores used | The applying goroutine, µs |
|---|---|---|---|---|
| Every key has its row | 12.5 | 256,000 | 3.2 | |
| EPCIS payloads, some new rows | 15.0 | 193,000 | 2.9 | 4.9 |

So verification and applying already overlap, and the applying goroutine is the bound, at five to six times the busiest shard's rate. Its time is the store's commit 30%, `Reduce` 26% (the parser 18%), verdicts 9%, the history hash and staging 13%,
the index 6% and prefetching 6%. New pages were 5% here and 14% on separate machines, and [are now allocated beside it](row-page-faults.md#blocks-allocated-ahead).

| Not built | Reason |
|---|---|
| `Reduce` on other cores, by key | By the profile, at most a third more throughput on four idle cores. Each row would be copied twice more and cross cores, an estimated 0.8 µs, and a view that lags on a shared machine lacks CPU time. |
| A parsing stage | At most 18% of that goroutine, for a second function in `Definition`. |
| All cores for a batch of under 1,024 entries, as 1 MiB of large entries is | Forcing such batches onto one verifying goroutine took 252,000 events/s against 286,000 with four processors, for less CPU time, and changed nothing with two. |

The view that took 35 s for a lag of 6 s beside an idle core was not reproduced.
