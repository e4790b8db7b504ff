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
