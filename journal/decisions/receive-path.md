# The receive path of a view

## Problem

At the full load the views took 419 cores, and the machines that fell behind faulted in three times as many pages. For one group of 200 events, a view of 8709d7a4
woke six readers, a verifier and an applier, hashed four fragments, and allocated 220 kB. On a shard of 500 events/s it took 220 µs for an event in `chainlog bench`,
15 times as much as on the busiest. That profile is flat: the scheduler and the kernel have a third, the head's two signatures with the event's a fifth, and every step runs on cold caches.
Only fewer wake-ups could help there.

## Decisions

| Question | Choice | Rejected |
|---|---|---|
| How does one goroutine read seven TLS connections? | Each connection's blocking read loop is a coroutine (`iter.Pull`), which yields when its socket is empty. Its own goroutine or a round resumes it. | The append streams' poller, as in the prototype: it needs a second frame parser, and has no timeouts or back pressure. |
| What keeps input from waking a thread meanwhile? | `SO_RCVLOWAT` of 512 KiB. A non-blocking read ignores it, and a larger backlog still wakes the owner. | Removing sockets from the runtime's poller. |
| What ends a pause? | A timer of the runtime, a full queue, or a read that waits for a position | A raw `nanosleep` or a timer descriptor: they wake fewer threads, but leave none in the poller, so forwarded stripes and reads would wait for the whole round. Not built. |
| Who pauses? | The view | The source, which would also save its own writes. It cannot know that a read waits, so a client that alternates appends and reads would drop to 100 a second. Not built. |
| Where do the bytes live? | In the fragments' own pooled buffers, with one owner at a time: assembly, queue, verifier, relay. They are decompressed just before verification, into a buffer that the view returns. | A preallocated ring. Pages leave the queue and the relay out of order after a rejection or an overlap, and a ring would cost every small view its whole size. The pools allocate nothing in the steady state either. |
| Who spoiled a page? | On a mismatch, all unverified fragments are hashed, and the pages are rebuilt from the spare ones | Keeping no spares: one bad relay would cost its children a repair. |
| Which heads does a relay check? | Small pages of one round are joined under the last head | |

The cache of grants stays out: [it gains under 1%](payloads-in-rows.md). Assembling in one block saves a copy of 0.03 µs an event, and would hold parity memory for a backlog.

## When rounds begin

**Wrong guess: that a quiet shard has one page in each of its nodes' rounds.** The first rule began rounds above 143 pages a second. With 3,000 events/s over 200 shards, visible p99 rose from
12.9, 12.4 and 11.5 ms to 19.1, 19.3 and 18.9, for 3% less CPU time in the views. A trace showed about 230 pages a second on the largest of such shards, against 436 on a lone shard of 500 events/s.
Rounds now begin above 333 pages or 1,000 records a second. So a shard of 500 events/s gains only while its nodes propose each event alone.

| Round, on a lone shard of 500/s; one local run | µs an event | Delay p50, ms |
|---|---|---|
| 8709d7a4 | 378 | 0.9 |
| None | 360 | 0.8 |
| 5 ms | 222 | 3.3 |
| **10 ms** | 134 | 5.8 |

With the final rule, three runs of those 200 shards gave a visible p99 of 11.3, 11.2 and 11.5 ms.

## Result

All variants ran at once on `internal/tools/viewbench` at 3fde780a, on an idle 32-core EPYC without AVX-512, with two processors each and 1.44 million rows. Each row adds to those above it.
These are the ratios to 8709d7a4 in three rounds. It took 13.3 to 15.1 µs live, and 11.2 to 12.4 behind. Behind, equal builds differ by about 0.04.

| Variant | Live at 40,000/s | 4,000 behind | 40,000 behind | Live: kB allocated, context switches for a group |
|---|---|---|---|---|
| 8709d7a4 | 1 | 1 | 1 | 219, 11.3 |
| All earlier changes, the compressed queue, and four fragments hashed | 0.93, 0.91, 0.89 | 0.91, 0.98, 0.98 | 0.94, 0.97, 1.00 | 238, 7.6 |
| No hash of an unforwarded fragment | 0.90, 0.88, 0.87 | 0.89, 0.93, 1.01 | 0.94, 0.91, 1.04 | 237, 7.7 |
| Reused buffers | 0.87, 0.84, 0.86 | 0.88, 0.95, 0.96 | 0.88, 0.95, 0.90 | 38, 7.2 |
| **Rounds** | **0.78, 0.75, 0.78** | **0.94, 0.93, 0.93** | 0.94, 0.90, 0.94 | 48, 5.1 |

Rounds raise the median delay from 2.8 to 10.5 ms, and the p99 from 6 to 18. With a backlog of 40,000, the page faults for an event fell from 0.06 to 0.02.

| | 8709d7a4 | 3fde780a |
|---|---|---|
| One event each 2 ms, as whole pages (`-group-events 1`): µs an event | 243, 224, 257 | 101, 82, 103, which is **0.40** |
| Its delay p50, ms | 0.8 | 6.1 |
| 40,000/s on one core that runs for 40% of each 40 ms: delay p50 and p99, ms | 16, 53; 20, 65; 104, 211 | 22, 133; 23, 41; 28, 111 |
| Its µs an event, of 10 that are available | 9.6, 9.7, 10.1 | 8.5, 8.5, 8.9 |

So 40% of a core suffices on that machine, with a tenth to spare, where the release has none. 25% would need 6.25 µs.

## What stands in the way

**The targets of 0.7 live and 0.65 behind are missed.** This is a `perf` profile of the live view with rounds, on a busy machine:

| Work | Share |
|---|---|
| Signatures | 35% |
| Rows, `Reduce` and the index | 25% |
| Reading six stripes: the kernel 3, AES-GCM 3, copies and frames 4 | 10% |
| Decoding and hashing entries | 7% |
| The scheduler | 5% |
| The chain and the tree | 4% |
| Verdicts | 4% |
| Assembling and decompressing | 3% |

Receiving and scheduling are 18% in all. Reaching 0.7 would take over half of that away, and the spare stripes, which a live view needs, are only a sixth of it.
Behind, the scheduler has about 1%, so even a free receive path would give about 0.8. The rest must come from signatures and rows: the [batch equation](batch-equation.md) does not pay at 4,000 without hints.
The prototypes' 0.71 and 0.65 included payload slots that [did not hold up](payloads-in-rows.md), and those hints.
