# Signature verification

[decisions/curve-arithmetic.md](curve-arithmetic.md) has later changes to the AVX2 kernels and the tables.

## Problem

Three replicas and up to 200 views check each event's Ed25519 signature, which is the system's largest
cost. Batches are 4 to 16 when tailing and thousands when catching up, from 2,000 to 20,000 keys that
repeat. Verdicts must be exactly those of curve25519-voi under ZIP-215. The goal was 3 µs a signature
from batches of 64.

All figures are from one core of a virtual AMD EPYC (Zen 5, about 3.1 GHz) shared with other work. The
same code's speed varied by a factor of 1.5, so a comparison uses runs from the same minute. "Best" is
the fastest 1% of calls, and the median follows it after a slash.

## Options

Each uses the same eight-lane AVX-512 IFMA kernels, and includes SHA-512 and scalar arithmetic.
Commit 485a8d1 has the two uncached ones. µs a signature with 2,000 keys, best / median, from the
middle of three runs:

| Batch | Library's batch | Per-lane, no cache | Batch equation, no cache | Per-lane, cached comb tables |
|---|---|---|---|---|
| 8 | 23.6 / 31.1 | 5.3 / 6.4 | 6.9 / 8.6 | 2.2 / 2.7 |
| 16 | 22.2 / 29.1 | 5.1 / 6.1 | 5.4 / 7.0 | 1.9 / 2.7 |
| 64 | 21.7 / 29.7 | 5.0 / 6.6 | 4.8 / 6.2 | 1.9 / 2.5 |
| 1,024 | 19.3 / 20.8 | 5.9 / 7.1 | 5.9 / 7.5 | 1.9 / 2.5 |

- **Per-lane without a cache** decodes the key and spends 252 doublings on each group of eight.
- **The batch equation** (Straus, 4-bit windows, one equation a lane) shares the doublings, but must
  decode R, build two tables and do 96 additions a group. Its tables outgrow the L2 cache at 1,024, and
  one bad signature voids its whole lane. Pippenger's method was not built: it pays only for batches
  far larger than live ones.
- **Cached comb tables** need 42 doublings and 65 additions. R is never decoded: the result is encoded
  and compared, with one inversion for up to 256 signatures. This is the one in use.

A key without a table costs 6.8 µs best, table included, when eight tables are built together. That is
close enough to the uncached verifiers that a second code path for misses is not worth having.

## Table size

This is the table that every key gets. "Fewer and cheaper products" adds a larger one.

µs a signature in batches of 64, best, from the middle of three runs:

| Teeth | Bytes a key | 2,000 keys | 20,000 keys | New key |
|---|---|---|---|---|
| 4 | 768 | 2.22 | 2.14 | 5.7 |
| 5 | 1,536 | 1.91 | 1.96 | 6.1 |
| **6** | 3,072 | 1.82 | 1.75 | 6.8 |
| 7 | 6,144 | 1.66 | 1.73 | 7.9 |
| 8 | 12,288 | 1.35 | 1.60 | 10.6 |

Beyond six teeth, doubling the memory buys under 10% with 20,000 keys. A table takes 3,200 bytes of heap:
6.4 MB for 2,000 keys, 64 MB for 20,000, and at most 100 MiB (32,768 keys), shared by the whole process.
The base point's table adds 192 KiB.

## Roofline

The core issues two 512-bit multiplications a cycle (0.16 ns each), and four vector operations in all.

| Work for eight lanes | Multiplier operations | Limit | Measured, best |
|---|---|---|---|
| Doubling: 3 products, 4 squares | 316 | 51 ns | 72 to 83 ns |
| Table addition: 7 products | 392 | 63 ns | 97 to 106 ns |
| 42 doublings and 65 additions | 38,752 | 6.2 µs | 10.1 to 11.3 µs |

So the limit for this method is 0.8 µs a signature, the point kernels take 1.3 to 1.4, and hashing,
lookups, the inversion and memory stalls bring it to 1.8. About 40% of the kernels' vector operations
are not multiplications. If they compete evenly for all four pipes, a doubling needs about 70 ns, which
fits the measurement and the failures below.

## Each change by itself

| Change | Effect |
|---|---|
| Prefetch table entries three columns ahead | 3.05 to 1.82 µs a signature. Distances 1 to 8 are equal; 16 is 10% worse |
| Order partial products by row instead of by column | 42 doublings and 65 additions: 11.8 to 10.1 µs in one comparison |
| Scalar reduction in registers (a struct, not an array) | 85 to 22 ns. With byte swaps in the hash kernel and overlapped cache lookups, 2.00 to 1.84 µs |
| Separate accumulators for chains of squares | Inversion 3.55 to 3.15 µs |
| A list scheduler over the generated instructions, three settings | None; removed |
| Doubling by shift, to stay off the multiplier pipes | None |
| Masking by two shifts | Doubling 7% slower |
| Multiplying by 19 with shifts and additions | 10% slower |
| No VZEROUPPER after each kernel | None |

The first estimate was 0.9 µs. It assumed a faster clock, and that the other vector operations were free.

## Result

`go test -run '^$' -bench . -benchtime 300ms ./internal/signature/...`, with about 20 of 32 cores busy.
These are means, in µs a signature: the median of three runs, with the worst in parentheses.

| Batch | 1 | 4 | 8 | 16 | 64 | 1,024 |
|---|---|---|---|---|---|---|
| 1 key | 19.7 (19.7) | 5.3 (5.5) | 2.6 (2.7) | 2.3 (2.4) | 2.2 (2.2) | 2.1 (2.3) |
| 2,000 keys | 21.3 (21.3) | 5.9 (5.9) | 3.2 (3.2) | 3.0 (3.1) | 2.6 (2.7) | 2.8 (2.9) |
| 20,000 keys | 21.8 (23.2) | 5.8 (6.2) | 3.6 (3.8) | 3.6 (3.6) | 3.1 (3.5) | 3.0 (3.3) |
| 100,000 keys, at least two thirds missing | 48 (64) | 16 (18) | 10.0 (10.0) | 7.7 (8.4) | 7.1 (7.3) | 6.5 (6.8) |
| Every key new | 71 (71) | | 12.0 (12.1) | | 10.1 (10.5) | |
| Library (`CHAINLOG_DISABLE_AVX512=1`) | 48 (49) | 38 (41) | | 31 (31) | 31 (31) | |

- The goal is met with 2,000 keys and just missed with 20,000 on a busy machine. The 0.9 µs over one key
  is memory access. Prefetching earlier does not hide it; huge pages for the tables were not tried.
- A call costs the same for 1 to 8 signatures, so callers should put all that they have in one batch.
- A bad signature adds one library verification and does not affect the others. A batch of 64 with 0, 1,
  4 and 64 bad ones takes 2.2, 2.9, 5.1 and 51 µs a signature. Without the accelerator, any bad signature
  makes the library check the whole batch again one by one: 72 µs instead of 31.
- Only this processor was measured.

## Why verdicts cannot differ

The accelerator accepts only if s is canonical and R is exactly the encoding of [s]B - [h]A, which
implies ZIP-215's cofactored equation. The library decides everything else. An arithmetic error would
mostly be hidden by that fallback, so the differential test also requires the accelerator to accept every
honest signature. Its cases have small-order, mixed-order, non-canonical and off-curve keys and
commitments, negated commitments, edge and non-canonical scalars, and bit flips. Separate tests compare
the kernels with big integers at the limbs' bounds, which random signatures never reach.

`go test ./internal/signature -run TestVerdictsEqual -cases 100000000 -seed 1000 -timeout 0` found no
differing verdict in 43.0 million honest, 27.8 million unusual but valid, and 29.2 million invalid cases
(11 minutes on 12 cores). The fuzz target found none in 248,000 batches.

Two of six deliberately broken builds passed the differential test. One ignored that an item was
malformed, which lets a forger match the fixed point that an unused lane computes; the other kept tables
for keys that are not on the curve. Both now have their own test.

## Without AVX-512

Machines without IFMA used the library, whose batch takes 26 µs a signature and repeats all of a batch after one bad signature.
They now run the same combs, cache and driver on five AVX2 kernels. A limb of 51 bits is kept as 26 and 25 bits in the halves of
its word, so both forms of an element have one size. Point operations are calls of the field kernels, since 16 registers leave
nothing to gain by fusing them, and every sum is carried, so that all elements have one bound.

| µs a signature, 2,000 keys, one run | Batch of 1 | 4 | 8 | 64 | 1,024 |
|---|---|---|---|---|---|
| Library | 48 | 37 | | 26 | |
| AVX2 | 84 | 22 | 11.4 | 9.7 | 9.6 |
| IFMA | 16 | 4.7 | 2.4 | 2.1 | 2.0 |

One or two signatures therefore go to the library. A product of eight lanes takes 70 ns, where 45 was estimated. Copying the
second factor to aligned memory changed nothing that the noise let through. Scalar combs on a library's field arithmetic were
estimated at 13 µs and not built. The differential test found no differing verdict in 30 million cases with these kernels
(`CHAINLOG_DISABLE_AVX512=1`, `-seed 5000`).

## Fewer and cheaper products

A view without AVX-512 caught up at 54,000 events/s where 70,000 are required, and the AVX2 verifier took 58% of its time.
The 26-bit limbs of the last section, the single table of a key and the base point's table were therefore replaced.

The figures below are CPU time in µs a signature, from *paired* runs, in which the variants share one core. Each is the median
of three intervals. Only figures of one run can be compared. M is a field product, and a square counts as 0.7 M.

| Method | M a signature | Built |
|---|---|---|
| Before: 65 additions and 42 doublings | 700 | |
| The batch equation: decoding R takes 190, and Pippenger's buckets about 130 for R and 250 for A | 570 | No. The signers of a page are mostly distinct, so no terms merge, and one bad signature voids the batch |
| Two blocks of 8 teeth for a key, and of 12 for the base point: 54 additions and 15 doublings | 465 | Yes |

| Change, with 2,000 keys in batches of 1,024 | AVX2 | IFMA | Kept |
|---|---|---|---|
| Products in double precision, with the 51-bit limbs and the fused point formulas of IFMA: 145 vector operations, not 260 | 9.0 to 7.7 | | yes |
| A second table of 24 KiB for a key that recurs, and two blocks for the base point | 7.7 to 5.9 | 2.96 to 2.77 | yes |
| Pooled buffers instead of 12 KB of cleared stack, cache sets loaded ahead, entries 4 columns ahead, not 2 | 2%, with one key | 3.39 to 3.02 | yes |
| SHA-512 in four AVX2 lanes | 7.16 to 6.96 | | yes |
| 16 teeth for the base point | 5.08 to 4.86 | 2.29 to 2.22 | no: 3 MiB and eight times the work for each process to build |
| Three blocks for a key, 36 KiB | 5.08 to 4.82 | 2.29 to 2.43 | no |
| Four blocks for a key and two of 16 teeth for the base point: 48 KiB and 6 MiB | 5.08 to 4.41 | 2.29 to 2.40 | no: twice the memory, for 7% of a view |
| Large tables in huge pages | 9.58 to 8.77 | 3.30 to 3.03 | no: outside the Go heap, a slot could be reused while another core reads it |
| Non-temporal prefetches | 9.58 to 9.77 | 3.30 to 3.57 | no |
| Another operand order for the FMA, or software pipelining of the partial products | Under 3%, with one key | | no |

- The count of operations promised 40% from double precision. It gave 15% in these runs and 27% in two alternating ones, with the
  same kernels. The cause of the gap was not found, since this machine has no cycle counters.
- With one key, large tables take IFMA from 1.36 to 1.06. With 2,000 keys, cache and TLB misses take most of that back, and
  batches of 8 went from 2.45 to 2.80. So IFMA first used large tables from 128 signatures on. It now uses none: a live view is faster without
  them (view-cost.md), and two paired audits took 3.39 and 2.57 CPU seconds without them against 3.71 and 2.78.
- A large table costs about ten verifications. A key is nominated at random after 16 uses, on average at its 48th, and eight
  nominations share a build. A fixed threshold would have made 2,000 keys that sign in turn build their tables all at once.
- At most 4,096 keys have one, which adds up to 96 MiB to a process: 47 MiB for 2,000 keys. A table is replaced only if it was
  unused during a whole turn of a clock hand, so 20,000 active keys do not keep rebuilding them.
- All eight lanes used to compute the same base table, which took about 12 ms of every short command. Each now computes an
  eighth, and twice the entries take 0.3 ms with IFMA and 1.2 ms with AVX2 (`BenchmarkKernel/buildBaseTables`).

All kept changes together, before and after:

| Keys, batch | AVX2 | IFMA |
|---|---|---|
| 2,000, 8 | 12.2 to 7.8 | 2.55 to 2.43 |
| 2,000, 64 | 9.9 to 5.8 | 2.05 to 1.90 |
| 2,000, 1,024 | 9.6 to 5.9 | 2.15 to 1.88 |
| 20,000, 64 | 14.0 to 10.3 | 3.32 to 3.44 |
| 20,000, 1,024 | 9.7 to 7.7 | 3.50 to 3.44 |
| 2,000 new keys that sign once, 400 | 29.7 to 23.7 | 6.8 to 6.6 |
| The same, 40 times each | 10.3 to 9.2 | 2.50 to 2.82 |
| The same, 100 times each | 10.1 to 7.9 | 1.98 to 2.07 |

With IFMA, a key's large table has not yet paid for itself after 100 signatures. With AVX2, a batch of 64 with 0, 1, 4 and 64 bad
signatures takes 6.2, 6.5, 8.4 and 51 µs a signature (`BenchmarkVerifyBatch`, one run).

The differential test now replaces some of its keys rarely, so that about half of its groups use large tables.
At commit 0dc6b6d, `go test ./internal/signature -run TestVerdictsEqual -cases 100000000 -timeout 0` found no differing verdict:

| Kernels | Honest | Unusual but valid | Invalid |
|---|---|---|---|
| AVX2 (`CHAINLOG_DISABLE_AVX512=1`, `-seed 7000`) | 43,206,109 | 27,847,907 | 28,945,984 |
| IFMA (`-seed 8000`) | 43,275,881 | 27,477,708 | 29,246,411 |

## One or two signatures

An independent writer checks the two signatures of a head for nearly every receipt. With AVX2 they went to the library, and took 40% of the writers' CPU.
These are single runs on a loaded machine, each as a share of the library's 84 to 118 µs in the same run.

| Two signatures of recurring keys, with AVX2 | Share |
|---|---|
| Two of eight lanes | 0.58 to 0.65 |
| Four lanes for each: a block of the key's or the base point's large table. One scalar inversion for all lanes (chosen) | 0.29 |

The scalar inversion by itself takes 4.4 µs against 11.3, and serves every batch. With IFMA the lanes invert in 4.1 µs and a pair takes 21, so nothing changed there.
4 million differential cases with AVX2, of which 8,178 calls split their lanes, gave no differing verdict.

Three alternating runs of `chainlog bench --rate 40000 --writers 2000 --payload-bytes 512 --server-cpus 0-11 --warmup 3s --duration 16s`, on an idle machine without AVX-512:

| Commit | Writers' cores | Ack p99, ms | Visible p99, ms |
|---|---|---|---|
| 56494a3 | 10.0, 9.9, 9.8 | 51, 25, 31 | 114, 47, 123 |
| 72f64cc | 6.7, 6.9, 7.0 | 12, 14, 17 | 15, 23, 45 |

## Signing

A load generator signs every event, on the cores that it shares with the cluster. A constant-time signer that spread one nonce's
64 windows over the lanes took 9.8 µs against the library's 18.4, with 40% of that in the inversion (commit 8965813). Writers that
send one event at a time cannot share the inversion, unless the nonce does not depend on the message. So the generator now draws
random nonces, 256 at a time, and multiplies them with the verifier's comb: 2.3 µs against 17.9, and two kernels fewer.

Every signature is valid and has its own nonce, but table addresses depend on the nonce. It is off unless a process calls
`signature.EnableLoadGeneratorSigning`, which `chainlog bench` does only for a cluster that exists for the run.
