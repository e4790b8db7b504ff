# One equation for a backlog's signatures

**Problem.** Signatures are a third of a view's CPU time, and cost the same with a backlog as live. A view that is behind has thousands at once, from fewer signers.

All figures are from a shared virtual Zen 5, whose speed drifts by a third within minutes. Variants of the view therefore ran at the same time, on four cores.

## The count

An addition of a table entry is the unit. With large tables a separate check takes 48, and 8 doublings.

| Term | Additions a signature |
|---|---|
| The square root that decodes R | 35 as measured; 26 were expected |
| [z]R, by Pippenger's method with a window in each lane | 12; 16 with IFMA |
| Each distinct key, whose terms merge | 24; 32 with IFMA |

So the equation can save at most about a sixth of the arithmetic. It also reads 192 bytes of each key's table, where a separate check reads 32 random entries of 48 KiB.

## Options

| Option | Verdict |
|---|---|
| The prototype: each key's scalar goes through its comb table | 32 or 43 additions a key, a second summation, and large tables to build. Replaced. |
| Two more points in each key's table, A and 2^129 A | Every node would pay 129 doublings and an inversion for each new key. Not built. |
| **Split a key's scalar over two entries that its small table already has** | Chosen. The entries are (2^129 ± 1)u A, so one multiplication by 1/(2u) gives two scalars of 130 bits. Keys, the base point and all R then share one summation. |
| Hints: the stripes carry the x of each R | Removes the square root, 1.75 of a lagging view's 11.5 µs. But each replica would compute it for every event, and all views would receive 5.5% more bytes all the time, for a gain in the few that lag by over 200 ms. Not built. |
| Dividing a batch among the cores by key | Merges more terms, but needs a second pass over cold entries. Each core takes a contiguous share, and adds each entry while that is in its cache. |
| A result for each signature | Committed entries are invalid only if a source lies. One failure sends the whole share to the separate checks, for 1.9 times the cost. |

Nodes do not use it for submissions, where any writer could spoil a batch.

## Measurements

`go test ./internal/crypto/simd -run '^$' -bench Equation -cpu 1`, with 3,200 keys; one run, in µs a signature:

| Batch | Separate checks | 1,024 | 2,048 | 4,096 | 8,192 | 16,384 | 32,768 |
|---|---|---|---|---|---|---|---|
| AVX2 | 3.9 | 6.5 | 5.1 | 4.2 | 2.9 | 2.4 | 2.4 |
| IFMA | 2.3 | 2.8 | 2.5 | 2.3 | 2.3 | 1.8 | 1.6 |

An equation therefore takes at least 8,192 entries, and is used only if at least half of the cores get one.

`internal/tools/viewbench` with two processors, batches of up to 24 MiB, and equations from 4,096 entries. The ratio of CPU time to a view without either, in each run:

| Events behind | AVX2 | IFMA |
|---|---|---|
| 8,000 | | 0.96, 1.12 |
| 40,000 | 1.02, 0.92, 0.87 | 0.94, 1.09 |
| 200,000 | 1.00, 0.94, 0.80 | 0.90 |

Wrong guess: that the isolated gain would carry over. While other threads share the core, the separate checks' cache misses overlap with their work, and only the arithmetic counts.
In the run with 1.00, the equation took 1.46 s against 1.32: the square roots 0.60, the additions 0.41.

## The size of a batch

Twelve views ran at once on an otherwise idle 32-core machine, each with two processors: two copies of each variant, in three runs. The mean µs an event, and the range of page faults an event:

| Batches of up to | 12,000 behind: AVX2, IFMA | Faults | 60,000 behind: AVX2, IFMA | Faults |
|---|---|---|---|---|
| 1 MiB, so no equation | 13.3, 12.9 | 0.00 to 0.02 | 13.2, 13.2 | 0.03 to 0.04 |
| 14 MiB | 13.3, 13.1 | 0.05 to 0.09 | 12.3, 12.4 | 0.06 to 0.09 |
| 28 MiB | 13.2, 13.0 | 0.05 to 0.10 | 12.2, 12.2 | 0.09 to 0.13 |

So a deep backlog gains 6 to 8%, and a short one nothing. Large batches also touch about 160 MB of heap once, which takes 0.7 s at 17 µs a page. A consumer therefore takes 16 MiB only while
at least 24 MiB of compressed pages wait, about a second of the busiest shard. A stream of whole pages stops at 1 MiB, so a replay from a replica gets no equation.

## Verdicts

With the factor 8, the equation is ZIP-215's own, so it accepts small-order components and non-canonical encodings, as the library does. `TestEquationAcceptsExactlyTheLibrarysValidBatches` compares
both directions on the generator of unusual cases, and `TestEquationAcceptsSmallOrderSignatures` has the 196 vectors. Each randomizer has 128 bits from `crypto/rand`.
