# Curve arithmetic without AVX-512

## Problem

On Zen 3 machines with 3,200 signers, the AVX2 point kernels took 33% of a live view and 14% of a node, and checking receipts
30% of a writer. [signatures.md](signatures.md) has the earlier design.

The first guess was cache misses in 75 MiB of key tables. The profile's samples were spread almost evenly over the addition
kernel, with about a tenth on its table loads. The cost was arithmetic.

## Roofline

M is a field product, and a square counts as 0.7 M. An addition is 7 M and a doubling 5.8 M.

| For one signature | Before | Now |
|---|---|---|
| Additions for the key, additions for the base point, doublings | 32, 22, 15 | 32, 16, 15 |
| M | 465 | 423 |
| Vector instructions in an addition of four lanes, and the moves among them | 1,884 and 465 | 1,656 and 309 |
| Table lines outside L2, all prefetched | 64 | 96 |
| Pages of the key's table | 6 | part of one huge page |

A signature now takes about 20,000 vector operations other than moves. At four a cycle and 3.1 GHz that is 1.6 µs. The point
kernels take 2.3 µs at best, and a whole verification 4.1 µs on a busy machine.

A random linear combination was counted, and not built. It removes the base point's additions and the doublings (199 M), but must
decode R (190 M) and multiply it by 128 bits (130 M at best, in a large backlog). The key's 224 M stay, because a batch's signers
are mostly distinct. That is at least 544 M against 423.

## Each change by itself

All measurements are from a busy virtual Zen 5, with `CHAINLOG_DISABLE_AVX512=1` for AVX2. No Zen 3 was measured. The variants
shared one core, which also evicts each other's tables, and each read 16 KiB of other memory for a signature between batches.
Figures are CPU µs a signature with 3,200 signers: the median of three cores, and the worst in parentheses. Each row includes
those above it. Commit 9a5d86b has them all.

| AVX2, batch of | 2, the same keys | 4 | 8 | 52 | 200 | 1,024 |
|---|---|---|---|---|---|---|
| Before | 13.8 (14.5) | 13.0 (13.2) | 7.1 (7.4) | 6.3 (7.0) | 6.3 (6.4) | 5.7 (6.6) |
| Register allocation, and half of the lanes | 8.2 (8.9) | 6.9 (7.1) | 5.9 (6.4) | 4.6 (5.2) | 5.1 (5.2) | 4.8 (5.4) |
| Huge pages | 8.1 (9.0) | 6.3 (6.9) | 5.5 (5.9) | 4.4 (4.8) | 4.6 (4.7) | 4.6 (5.0) |
| Wide base table | 8.0 (8.5) | 6.0 (6.3) | 5.4 (5.6) | 4.1 (4.7) | 4.4 (4.5) | 4.2 (4.7) |

- **Register allocation.** Every column of a product went through memory, and a limb was converted to floating point for each
  product. The generator now shares subexpressions, spills by Belady's rule, and removes the constants of all bit patterns in one
  addition. The kernels alone became 21 to 24% faster.
- **Half of the lanes.** A group of up to four signatures runs one pass of four lanes. A head's two signatures take four lanes, not eight.
- **Huge pages** had been rejected, because a table outside the Go heap could be reused while another core reads it. A reader now holds
  a handle on the heap, and only the handle's cleanup frees the entries. The first 64 tables stay on the heap.
- **The wide base table** has 16 teeth and 3 MiB. It takes 12 ms to build, so a process does that in the background after 4,096 groups.

| Other cases | Before | After |
|---|---|---|
| AVX2, a new process: the first 6,400 signatures of 3,200 keys | 147 (150) ms | 113 (119) ms |
| The same, 480,000 signatures, which build the large tables | 3.60 (3.79) s | 2.88 (2.91) s |
| The same with 20,000 keys, one run | 5.04 s | 3.80 s |
| IFMA, batches of 52, two runs | 2.53, 2.15 µs | 2.41, 2.00 µs |
| IFMA, a head's two signatures, which now use large tables | 9.5, 9.1 µs each | 6.0, 6.0 µs each |

Tables for 3,200 signers still take 85 MiB with AVX2, plus the wide table. Most of that no longer counts toward the garbage
collector's target. With IFMA, a process whose calls have one or two signatures can now also reach the limit of 96 MiB of large tables.

## End to end

`chainlog bench --rate 40000 --writers 3200 --views 2 --warmup 9s --duration 4s` on 16 cores, with AVX2 and CPU profiles, in alternating runs:

| Cores | Before | After | After, with profile-guided optimization |
|---|---|---|---|
| Two views | 1.55, 1.52 | 1.50, 1.46 | 1.51, 1.45 |
| Their signature verification | 0.56, 0.54 | 0.38, 0.42 | 0.48, 0.37 |
| Three nodes | 6.36, 6.27 | 6.64, 6.40 | 6.46, 6.40 |
| Their signature verification | 1.16, 1.00 | 0.79, 0.77 | 0.83, 0.77 |
| Writers | 5.46, 4.77 | 4.90, 4.80 | 4.91, 4.80 |
| Their signature verification | 1.19, 1.06 | 0.68, 0.66 | 0.70, 0.66 |
| Their stack growth | 0.25, 0.27 | 0.07, 0.10 | 0.09, 0.09 |
| Ack p50, ms | 74, 34 | 27, 24 | 48, 19 |

A third pair of runs gave 1.59 and 1.48 cores for the views, 6.87 and 6.74 for the nodes, 5.16 and 4.86 for the writers, and an ack p50 of 53 and 32 ms.

The totals fell far less than verification did, and the nodes' not at all. The likely cause is that a faster pipeline makes smaller
batches, which turns saved CPU into lower latency. Batch sizes were not recorded.

A Writer checks each response on a new goroutine, whose stack grew by several doublings. It now grows once, while empty.

## Tried and dropped

| Change | Result |
|---|---|
| A list scheduler that moves instructions up to 12, 20 or 48 positions | Slower, by 2% at 12 and 5% at 20: it adds spills. llvm-mca's Zen 3 model shows no gain either |
| Karatsuba with 15 partial products, not 25 | Equal. Signed differences need a coarser rounding, which costs 17 operations, and stores double. llvm-mca predicts 11% less on Zen 3 and 6% more on Skylake, so it may be worth measuring on Zen 3 |
| Large tables in huge pages for every IFMA batch | 0.3 µs less a signature, for 75 MiB and 0.15 s more in a process's first 480,000 signatures |
| Bernstein and Yang's inversion in place of math/big | 3.2 to 2.3 µs a call: under 1% of a receipt, for 100 lines |
| A SHA-256 lane reset and read-out for each kernel | 12 to 18 ns less for a short message, and nothing for a payload: about 0.3% of a view |
| Profile-guided optimization, from the merged profiles of nodes, views and writers | No gain in the table above, and a first build takes 470 CPU seconds |

## Verdicts

generator/avx2.go states the limb bounds, and the kernels are compared with big integers at those bounds. The differential test
found no differing verdict in 6 million cases with AVX2 (`-seed 9000`) and 3 million with IFMA (`-seed 9100`), nor the fuzz
target in 53,000 batches.

## Four blocks, and prefetching a group ahead

A key's large table now has four blocks of 8 teeth (48 KiB), and the wide base table two of 16 (6 MiB). That leaves 48 additions and 7 doublings, not 15.
Each addition also prefetches the matching entries of the next group of eight, so only a call's first group waits for memory.
These are µs an event of a whole live view with AVX2, by the paired method of [view-cost.md](view-cost.md#threads-again).

| Variant | First comparison | Second | With a backlog and one processor, mean of 2 | The same, mean of 6 |
|---|---|---|---|---|
| Before | 13.35 | 13.54, 13.45, 13.64 | 10.8 | 11.0 |
| Four blocks | 13.52 | | 10.3 | |
| Prefetching a group ahead | 13.27, 13.40 | | 10.1 | |
| Both: chosen | 13.03, 12.90 | 13.21, 13.26, 13.31 | 8.9 | 10.2 |

Equal binaries differ by up to 30% with a backlog, so only the live gain of 2 to 3% is certain. Larger tables alone gained nothing: half of a group's entries were then
requested before its first addition. The cost is 80 MB for 3,200 signers, and about 0.5 s of CPU to build them, which 1.8 million events repay.

These were counted, and not built:

| Method | Additions or doublings a signature, where 55 remain |
|---|---|
| The batch equation over a backlog of 8,192 / 32,768 signatures of 3,200 keys, whose terms then merge | 52 / 39, of which 24 decode R. At 40,000/s it gains only once a view is about a second behind |
| Affine additions that share an inversion | About 51, with exceptional cases |
| Chaining the high parts of products in signed limbs | About 8% fewer vector operations, and another representation of stored points |
