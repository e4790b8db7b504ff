# The Consumer: verification pipeline and choice of source

## Problem

Views verify every entry, so the Consumer's cost is multiplied by 3,000. Most shards are quiet, so
the cost of a page with one entry matters as much as the cost of an entry in a long page.

## Pipeline

Three goroutines: receive; hash, check signatures and match the head; and the caller's `Next`, which
judges authority. Only the second can find a source at fault, so a change of source never has to
undo anything in the verifier. Pages that queue up are verified together.

Figures are from `go test ./client -run '^$' -bench Consumer`, with 2,000 signers and 700-byte
payloads, in three alternating runs on a machine shared with other work. They include the source's
TLS encryption.

| Change | Case | Before, µs per entry | After | Kept |
|---|---|---|---|---|
| Head signatures in the entries' batch | live, 1 entry a page, 1 core | 53, 60, 88 | 42, 39, 48 | yes |
| The same | live, 32 a page | 6.4, 6.3, 6.1 | 6.3, 5.0, 7.8 | no measurable gain |
| Check only the last head of the pages in hand | backlog, 1 entry a page, 1 core | 25, 20, 20 | 9.9, 15, 10 | yes, except in relays |
| Verify on the receiving goroutine | live, 1 a page, 4 cores | 142, 128, 122 | 115, 115, 118 | no |
| The same | live, 32 a page | 15.2, 15.9, 16.8 | 12.8, 13.6, 14.0 | no |

Verifying on the receiving goroutine saves 5 to 90 µs a page, against milliseconds from append to
view. It gives up the merging of queued pages, unless the receiver guesses when the socket is empty.

When catching up, a profile of the Consumer alone splits into signatures 39%, SHA-256 with decoding
33%, TLS and the socket 15%, and the source 9%. Allocation and garbage collection were 5% in the
view's profile, so batches are not recycled, and stay valid after the next call.

One core replays a log into the custody view at 6.3, 10.2 and 10.1 µs an entry with AVX-512 IFMA
(`-bench ViewCatchUp -cpu 1`), which is 98,000 to 158,000 entries/s and misses the goal of 250,000.
Signatures are only a quarter of that. The view's rows, reducer and index take 30%, hashing and
decoding 20%, and TLS on both ends 20%. An idle machine of another type, apparently without IFMA,
took 22 to 23 µs of CPU.

## Choice of source

| Fault | Signal | What went wrong first |
|---|---|---|
| Dead or paused | No byte for four keepalive intervals | A single deadline also fires after a pause of the Consumer's own process, so it now takes two. |
| Cut off from its leader | Another replica has a head that the source does not deliver in 500 ms | Waiting on one other replica took 14 s when that one lagged too. It now waits on all, and moves to the one that was ahead. With a head file, a lagging source went unnoticed until the log grew. |
| Slow link | The backlog grows for 300 ms while the Consumer mostly waits | Comparing heads missed it, because a page from storage carries the newest head. Views fell 10 s behind. |

Asking a second replica twice a second would cost 12,000 calls a second for 3,000 views. A Consumer
whose last record is recent asks every 5 s, and one on an idle shard holds a long poll.

## Rollback

An old head alone proves nothing, because replicas lag. A rollback needs a majority of replicas that
each confirm, after a quorum round, a head below the known one. One replica's word would let it stop
every consumer.
