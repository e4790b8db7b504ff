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
