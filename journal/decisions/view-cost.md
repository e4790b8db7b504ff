# The CPU cost of a view

## Problem

Up to 200 views verify and apply each event. One core caught up at 100,000 to 160,000 events/s against a goal
of 250,000, and an attester on 4 cores fell seconds behind the log at each checkpoint.

All figures are from a 32-vCPU AMD EPYC (Zen 5) shared with other work, at load averages of 12 to 120. One
binary's replay took from 5.3 to 10.8 µs an entry within minutes, which hides a gain of a few percent even in
alternating runs. A *paired* run therefore time-slices all variants on one core and compares their CPU time.
It inflates the times, to 8 to 12 µs, but every variant meets the same noise.

## Roofline of one event

The entry has 849 bytes. The profile is of `go test ./client -run '^$' -bench ViewCatchUp -cpu 1` before these
changes, in a run that took 9.1 µs an entry. The limits are estimates.

| Work | Limit, µs | Profile, µs |
|---|---|---|
| One signature (signatures.md) | 0.8 | 2.1 |
| SHA-256: 18 independent blocks at 8 ns in lanes, and 5 serial ones (chain, row history) at 40 ns | 0.35 | 1.8 |
| Receiving: the socket's copy, AES-GCM and two more copies | 0.3 | 0.9 |
| Decoding and the verdict | 0.2 | 0.7 |
| `Reduce`, with two searches of the payload | 0.2 | 0.8 |
| Rows and index: overlapped cache misses, four copies, and 0.05 page faults at 2 µs | 0.5 | 1.5 |
| The source's encryption and writes, which the benchmark includes | | 0.7 |
| Garbage collection and the rest | | 0.6 |
| Total | 2.4 | 9.1 |

After the signature, no step has more than a fifth, so no one change could reach 4 µs. A live view at
40,000/s takes about 14.5 µs. Its profile has the same steps, with 15% in copies to cold or fresh memory and 5%
in waking threads.

## Replay

| Change | By itself | In three paired replays | Kept |
|---|---|---|---|
| Commitments, key hashes and digests in 16 AVX-512 lanes | 1,020 to 640 ns an entry in batches of 64; equal at 8; 100 ns worse at 1 | 4.2, 5.6 and 0.9% less CPU | yes |
| Merkle leaves and nodes in lanes, level by level | With the chain hash, 610 to 450 ns in pages of 1,024; equal at 16; 130 ns worse at 1 | 1.9, -1.9 and 0.8% | yes, for the isolated gain |
| A fast path for one-byte varints | | 0.7, 0.9 and 2.4% | yes |
| All three | | 6.1, 7.0 and 4.4% | |
| Pages that alias their frame instead of copying it | | -0.1, -1.3 and 2.6% | no |
| `GOGC=800`, as a stand-in for a heap ballast | | 8 to 11% **more** CPU; collection is 2% of a live view's profile | no |
| `MADV_POPULATE_WRITE` for rows, 16 / 64 / 256 KiB ahead | 2.2 / 2.0 / 1.8 µs a page, against 2.2 for a fault | | no |
| Huge pages for rows | 6 to 13 µs per 4 KiB at first touch | | no |

The lanes hash a 730-byte message in 230 ns and a 65-byte one in 62, against 500 and 132 with SHA-NI
(`go test ./internal/batchhash -bench Batch`). A step of all lanes takes about 220 ns, where 130 was
expected; over half of that is the Go code that fills and empties them. With four messages they lose, so a
batch needs a mean of six busy lanes. `CHAINLOG_DISABLE_AVX512` turns the lanes off too.

**The goal of 250,000/s for a view is still missed.** Its best replay took 5.1 µs an entry (196,000/s), and the
worst 11.0. An offline audit, which has no rows and no TLS, gains more. In three alternating pairs it went
from 213,000, 201,000 and 168,000 events/s to 239,000, 249,000 and 191,000:

    go test ./internal/audit -run '^$' -bench AuditExport -benchtime 3x -cpu 1 -audit.events 262144 -audit.directory DIRECTORY

## Replay without AVX-512

A core without AVX-512 replayed 54,000 events/s, and 70,000 are required. Signatures took 58% of the time and SHA-256 12%.
Each row is from paired replays at load averages of 20 to 190, and gives the saving in CPU time in three intervals.

| Change | Without AVX-512 | With it | Kept |
|---|---|---|---|
| Field products in double precision (signatures.md) | 12, 4 and 11% | | yes |
| Large tables for recurring keys (signatures.md) | 15, 11 and 16% | 3, 1 and 8% | yes |
| Two interleaved SHA-NI streams; kernels that run until a lane finishes; commitments apart from key hashes | 6, -2 and 6% | 6, 6 and 2% | yes |
| Prefetch instructions for entries before decoding and for payloads before `Reduce` | | 5, 1 and 1% | yes |
| Prefetch instructions for rows, in place of loads | With the row above, 6, -3 and 3% | 1, 2 and 1% | yes |

Two streams hash a 65-byte message in 105 ns against the library's 205, and a 730-byte one in 470 to 690 against 690 to 780
(`go test ./internal/batchhash -bench Batch`, one run). They also serve batches too short for 16 lanes. Choosing them needs
`klauspost/cpuid`, which adds 0.7 ms to a process's start, because `x/sys/cpu` does not report the x86 SHA extensions.

These are five alternating runs of `go test ./client -run '^$' -bench ViewCatchUp -cpu 1 -benchtime 3x`, in µs an entry, before the
changes and at commit 3b57aff. The benchmark's untimed first replay builds the signers' tables, now including most large ones.

| Version | Runs | Events/s, median (worst) |
|---|---|---|
| `CHAINLOG_DISABLE_AVX512=1`, before | 13.9, 11.7, 16.2, 13.2, 16.6 | 72,000 (60,000) |
| The same, after | 8.1, 7.4, 9.9, 9.5, 11.4 | 105,000 (88,000) |
| AVX-512, before | 6.3, 5.9, 6.2, 6.2, 6.6 | 162,000 (152,000) |
| The same, after | 5.5, 4.9, 8.3, 6.8, 5.2 | 181,000 (121,000) |

The host was faster in these runs than when it gave 54,000/s, so the ratio, 1.4 to 1.7, is the result. With AVX-512 the new code
lost two of the five pairs, and the drift between runs exceeds its gain.

**The goal of 250,000/s with AVX-512 is still missed.** It allows 4 µs, and the profile is flat: signatures take about a quarter,
TLS and sockets at both ends 19%, rows and index 13%, SHA-256 about 15%, `Reduce` 6%, decoding 5% and the verdict 4%.

## Attesters

An attester read and hashed each changed page four times: once for the manifest, on 4 goroutines, and once
for each replica's upload. Every reader held the mutex that a commit needs, allocated under it, and could take
it again before the writer woke. The tail then needed 27 µs an update, and 40,000/s allows 25.

    go test ./view -run '^$' -bench UpdatesDuringDigests -benchtime 1x -cpu 4 -args -rows 200000

| Version | µs an update while pages are hashed, four runs |
|---|---|
| Before | 26.4 to 27.8 |
| A quarter of the cores hash; row commitments in lanes; a capture prefetches its rows | 13.3 to 16.0 |
| Also: captures take a read lock, and allocate outside it | 9.3 to 11.1 |

The uploads now share each page's encoding, which halves the number of page reads; that was not timed alone.
In `BenchmarkHashPage` of `internal/rowstore`, two paired runs gave 3.5% for the lanes, 3% for the prefetch and
5% for the locking. Sorting pointers instead of rows was slower, and was dropped.

The cost is that a view with 4 cores hashes on one instead of four, so a digest of many changed pages takes
longer, at about 2 µs a row.

End to end, with `chainlog bench --rate 40000 --writers 2000 --duration 30s --timeline` and the views' processes
patched to `GOMAXPROCS=4`, this is the worst second from the checkpoint to the end of the run:

| Version | Visible p99, ms | Ack p99 in that second, ms |
|---|---|---|
| Before | 2,312 and 1,274 | 66 and 53 |
| All but the locking | 86 and 431 | 63 and 194 |
| All, one run | 55 | 40 |

## Live views on small machines

With 3 to 7 views on a machine at 40,000/s, an event takes 14 to 16 µs. The profile is flat: signatures 17%, decoding and hashes 14%, storing rows 21% (over half of it first touches of memory, at about 18 µs a page on those machines), `Reduce` and the history hash 8%, receiving 9% and relaying 9%. On one machine, views add 2.5 ms to the receipt's median.

| Change | By itself | Kept |
|---|---|---|
| Recycling a batch's records and decoded entries | 12 live views: 8.77 to 8.49 and 9.44 to 9.04 cores, on a loaded machine. No change in three paired replays. | yes |
| 8 MiB of retention, not 128, for a view whose source is on its machine | The heap of 6 or 7 views had grown to 2.2 GB, and they were about 100 ms late until it had. The gain was not measured alone. | yes |
| Prefetching a tombstone's rows, and staging only those that exist | 9.4 against 9.2 and 10.9 against 11.1 µs a key | no |

**The goal of 250,000/s for one core is still missed**; the replay took 10.9 µs an entry on that day.

An attester uploaded its snapshot to all replicas as fast as the links allowed, and those links also carry the appends and pages. It now spreads an upload over up to 10 s, which makes a starting view's snapshot up to that much older. The benchmark also had both attesters on one machine, and now separates them. With both changes, on 12 machines with 160,000 keys, the visible p99 of the four seconds from the checkpoint went from 235, 311, 204 and 191 ms to 142, 105, 128 and 105. That is one pair of runs, in which other seconds reached 285 ms.

## A live view on two cores

A live view took 18 µs an event. To find out why, a separate process sent 800,000 encoded events of the benchmark's workload (3,200
signers, 1.44 million keys) at 40,000/s, in pages of 100. Each variant was a custody view with a relay and `GOMAXPROCS=2`. All ran at the
same time on one set of pinned cores, at load averages of 35 to 70. Equal binaries then differ by up to 3%. There were no stripes.

The roofline above assumes warm caches. On this machine a dependent load takes 230 to 280 ns within 12 MB and 620 to 660 ns within
256 MB, so there is in effect no L3 cache. A page fault takes 2 to 3 µs on memory that the host already backs. These are profiles after
the changes, in µs an event; the profiler adds about 15%.

| Work | Limit, estimated | Catching up | Live |
|---|---|---|---|
| Signatures | 0.8 | 2.6 | 3.6 |
| SHA-256 | 0.35 | 0.9 | 1.3 |
| Rows, and the prefetches of rows, grants and payloads | 0.5 | 1.4 | 2.8 |
| Copies, allocation and scheduling | 0.2 | 2.3 | 4.0 |
| Kernel: page faults, sockets and context switches | 0.1 | 1.8 | 3.3 |
| The rest, with decoding, verdicts and `Reduce` | 0.4 | 2.8 | 4.5 |

With pages of 400, an event takes 13.1 µs instead of 16.9. A page therefore costs about 500 µs in wake-ups and cold caches.

| Change | CPU saved by itself | Kept |
|---|---|---|
| Tail streams make raw system calls. An ordinary one wakes the runtime's monitor thread, which then polls every 20 µs | 10%; 60% fewer context switches | yes |
| Up to 32 holes in a slab, so that a resized row moves no other | 2 to 5% | yes |
| Prefetching 32 grants, then their streams and subjects | 1 to 5% | yes |
| Prefetching rows in stages, with their locks and page members | -2 to 1% | yes, since the expiry scan shares it |
| No large signature tables with IFMA | 1% here and 6% with pages of 400; 140 MB less memory | yes |
| A batch under 1,024 uses half of the cores | 4% | yes |
| Such a batch of records has shares of 256, not 64 | 8% with 8 cores and pages of 400 | yes |
| The first six together | 13 to 23% in four runs; 10 to 14% without AVX-512 in three | |
| No large tables with AVX2 either | 0 to 5% in the first 10 s, then -2 to -6% | no |
| Huge pages for the rows / the Go heap / both | -7 to -1% / -1 to 4% / -9 to 6%, and the longest delay grew by up to 4.5 times | no |
| `GOGC=25` | -3%; 130 MB less memory | no |
| Verifying on the goroutine that applies | 2%, but the two stages no longer overlap | no |
| `GOMAXPROCS=1`, the bound for any change to the threads | 6 to 11% | no |
| Prefetching the next eight signers' whole tables; prefetching a page ahead of its record lengths; a stride of 65 pages between blocks, against TLB conflicts; commits of 16 rows | None | no |

**Half of the earlier cost is missed.** The wrong guess was that a live view had one large cost that catching up lacks. Under the same
load, catching up took 9 to 10 µs too, and each step is 1.4 to 2 times slower on a core that has just woken.

End to end, three alternating runs of `chainlog bench --rate 40000 --writers 3200 --connections 3200 --keys 1440000 --views 6 --duration 15s`
gave 17.7, 15.8 and 14.9 µs at 85b67b1, and 14.8, 15.2 and 15.9 at 6c82447, which also has the new fan-out. That is no clear gain. The machine was
saturated (load 60 to 100, visible p50 0.1 to 1.7 s), so the views ran in long batches; an idle one was not measured.

### Stalls

- Garbage collection runs about 14 times in 20 s, and background marking takes under 1% of the CPU. The heap's *growth* costs more: it doubles whatever is
  live, and on fresh machines copying and clearing memory took 28 and 33% in two profiles of a view.
- The verifier's state at a checkpoint takes 0.47 µs a grant, which extrapolates to 1.5 ms for 3,200.
- **Expiry stalls the tail.** Removing 50,000 of a million rows took 233 to 271 ms, and takes 147 to 159 with prefetching
  (`go test ./internal/snapshot/rowstore -bench RemoveExpired`). It now runs between commits: see
  [expiry.md](expiry.md).

## A live view on stripes

One process served 840,000 prepared events of the benchmark's workload at 40,000/s through three production feeds, in batches of 100 and groups
of 400. Each variant was a custody view with a relay, no children and `GOMAXPROCS=2`, and all variants ran at the same time. Load averages were 30
to 690. Equal binaries mostly agree within 1%, while the level moves between 13 and 18 µs from run to run. An idle machine was no faster.

The profiles of 96 views on 2-core machines, at 13.7 µs an event, have the same shape:

| Work | Share |
|---|---|
| Signatures | 19% |
| Decoding, digests, the chain and the Merkle tree | 12% |
| Verdicts | 3% |
| Row lookups, `Reduce`, the history hash and the index | 17% |
| Storing rows; most of it is the first touch of their memory | 17% |
| Receiving, checking and decoding fragments | 16% |
| Forwarding | 7% |

| Change | CPU saved by itself | Kept |
|---|---|---|
| One search of the row index an event, not three, and a table of fingerprints for the staged rows, not a map | 4% with the next row (one run) | yes |
| Prefetching the slots that a commit will write | 2.6% (three runs) | yes |
| Computing 32 addresses first, and then prefetching them without a branch on any | 2.9% (one run) | yes |
| No copy of a state that `Reduce` built in the builder's buffer, and no allocation for the custody row's type | 2.6% (one run) | yes |
| Hash lanes scheduled by their ending step, the longest message first | 1.3% (three runs) | yes |
| A fragment's hash over pieces of 1,015 bytes, in lanes | 0.5% (three runs); 2.6 to 1.2% of the profile | yes |
| Prefetching a page ahead of its record lengths | None; 2% with whole pages of 100 (one run). The misses were 3% of a view with a backlog | yes |
| Decoding outside the stripes' mutex, and assemblies that hold only their fragments | None. Clearing 512 KiB for each incomplete page was 8% of a view with a backlog, and is gone from that profile | yes |
| **All of these** | **8% (three runs); 11% on two pinned cores; 8 to 10% with whole pages of 100** | |
| Varints decoded without a loop (commit e3eefbd) | 0.3% (three runs) | no |
| Non-temporal prefetches of the signers' tables, to keep the page in the L2 cache | None | no |
| Large signature tables with IFMA, in ordinary / huge pages | 1 / 4% once they are built, for 150 / 75 MB; the p99 rose by up to 4 ms with huge pages | no |
| Huge pages for the Go heap / the rows / both | 4 / 3 / 7% of the user time, but the total rose by 4 / 3 / 7%, and with the rows the p99 by 5 ms. The heap's total includes collapsing its pages | no |
| Prefetching 32 payloads at once / commits of 32 rows / a hash buffer of 32 KiB | -2.4 / 0.6 / -1% (three runs) | no |
| `GOGC=300` | 2%, and a third of the collections, for 110 MB | no |
| `GOMAXPROCS=1` on one core, the bound for carrying a page from the socket to the rows on one goroutine | 4%; 9% with whole pages of 100 | no: catching up would lose its second core |
| `GOMAXPROCS=4` | -5% | no |

- **A prefetch is not free on a virtual machine.** It occupies the core until its address is translated. Between 360 ns of other work, one prefetch into
  256 MB cost 230 to 330 ns; in bursts of 32 it cost 25 to 65. The first plan, to spread prefetches over the signature checks, would have lost.
- **The first touch of memory belongs to the host.** A page that the host already backs takes 2 to 3 µs, or 0.4 in a huge page. Any other takes 15 to 18 µs
  for each 4 KiB, and a huge page is more often such a one. A new custody row has about 900 bytes, so this costs up to 1.5 µs an event.
- A collection runs every 1.2 s and marks for 4 to 18 ms, with pauses of up to 6 ms on a loaded machine. Decompressed pages are 78% of the allocation.
  Recycling them was not built: the feed, the relay's writers and the caller all keep references, and `Batch.Recycle` promises that payloads stay valid.

### End to end

Three alternating runs of `chainlog bench --rate 40000 --writers 3200 --keys 1440000 --views 12 --duration 20s`, on a machine that ran nothing else:

| Commit | µs an event | Visible p50, ms | Visible p99, ms | Ack p99, ms | Cores of the nodes; of the writers |
|---|---|---|---|---|---|
| 85b67b1 | 25.1, 22.5, 22.0 | 40, 19, 15 | 680, 47, 33 | 44, 16, 11 | 6.7; 3.1 |
| 2576bd4 | 17.8, 17.3, 17.6 | 387, 194, 108 | 1,169, 710, 371 | 135, 56, 76 | 7.9; 9.0 |

**The ratio is 0.78, so half of the earlier cost is missed.** The options that were not kept add up to about 15%, which would not reach it either.

**Visible latency is far worse in these runs, and the cause was not found.** The load differs: the writers are now independent clients, which take 6 more cores,
and some read their own events. With 25 of 32 vCPUs busy the views may have been starved; their longer batches would then also flatter the ratio. A stall in
the stripes or in relaying was not ruled out. The next comparison should use `--shared-client --writers-per-reader 0`, and `--timeline`.

That comparison, with one run of 14 s each, found the cause in the load. With shared clients the visible p50 was 15 ms against 17 at 85b67b1, and with independent
writers 174: their 9 cores saturated the machine. [Their checks of heads](signatures.md#one-or-two-signatures) are cheaper since.

Three alternating runs of 20 s at 482ed18 met a busy host, which took 6.2 to 10.5 cores from the new commit's runs and 0.2 to 8.6 from the others. Visible p50 was 5,805, 1,583
and 572 ms, against 22, 74 and 44 at 85b67b1. So a saturated machine still hurts this commit far more. One view there forwards all six stripes to the other eleven, which
may be why; that was not tested.

## Threads, again

A separate process sent 900,000 prepared events of the benchmark's workload (3,200 signers, 1.44 million keys) at 40,000/s, in whole pages of 160. Each variant was a
custody view with a relay, rows in shared memory, `GOMAXPROCS=4` and no AVX-512. All ran at the same time on 8 otherwise empty cores, and the last 400,000 events
were measured. Equal binaries agree within 1%, while the level moves by a third from run to run. `perf` showed what Go's profiler omits: the runtime's monitor thread took 4.5%.

| Change; each row includes those above it | µs an event | Context switches | Kept |
|---|---|---|---|
| Before | 18.0 | 28,800 | |
| Rows in tmpfs grow by raw system calls, which do not wake the monitor thread | 16.8 | 17,900 | yes |
| A slab grows by 1/32 of its size, not 1/256, and still by at most 64 KiB | 16.4 | 17,300 | yes |
| One goroutine verifies up to 511 records, not 127 | 14.0 | 12,600 | yes |
| `Next` verifies the pages on the goroutine that applies them | 13.8 | 10,300 | no: a relay and a deadline need a second path |
| Without the previous row, `GOMAXPROCS=1` | 13.6 | 7,200 | no |

A second run gave 15.5 and 12.6 µs for the first and the fourth row. By estimate, the fourth delays a page of 160 by 0.4 ms on an idle machine, and the third keeps up to 3% more memory.

Those gains need four processors and pages of over 127 events. `chainlog bench` on one machine gives each of 8 views two processors, so it had never split a page. In two runs of
`--rate 40000 --writers 3200 --shared-client --keys 1440000 --views 8` on stripes, four views ran 9733fbd's code and four ran the changed code, with the roles exchanged in the second run:

| Run | Before, µs an event | After |
|---|---|---|
| 1 | 17.4, 15.9, 17.3, 17.3 | 16.4, 15.2, 16.6, 16.4 |
| 2, under `perf` | 22.7, 22.4, 22.7, 22.4 | 21.5, 22.2, 19.9, 20.4 |

That is 5 to 7% less, and part of it in the second run is less forwarding. Two pairs of whole runs gave 4.74 and 5.17 cores for the changed views, and 4.34 and 4.42 at c66c6c6, whose views
were further behind (visible p50 75 and 54 ms, against 17 and 41) and so had longer batches. **The goal of 0.6 times c66c6c6 is missed.** What remains is signatures 28%, applying 25%, receiving stripes 14%,
decoding and hashes 11%, the scheduler 8%, forwarding 4 to 8% and reads 3%.

## The backlog of a starved view

This change is only in 3ec91b88.

On separate machines, the processes whose views fell seconds behind had 2.3 to 2.9 GB resident, against 1.3 elsewhere, and lost the most time to the hypervisor. The guess was that the first touch of that memory
slowed them further, and that the garbage collector doubled it. Beyond 4 MiB, a queue now keeps pages compressed and outside the heap, and decodes each just before its verification.

Four of the benchmark's views shared one core for 12 s at 40,000 events/s. Their private memory grew by 260, 246, 290 and 303 MB before, and by 254, 246, 244 and 235 MB after.
**That is a tenth, where over half was expected.** While nearly every allocation stays in the queue, there is probably too little garbage to double the heap. A longer backlog, or a view that nearly keeps up,
should gain more; neither was measured.
