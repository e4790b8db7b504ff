# Payloads stay in the rows

**Problem.** Finding, reducing, indexing and committing a row is a quarter of a live view's CPU time. A custody row of 880 bytes is mostly its last payload,
which the next event replaces unread. Yet the store loaded the old payload, hashed it for the file's checksum, and copied it to the undo log.
A prototype with payloads in separate slots took 0.89 of the CPU time live and 0.86 behind, so the plan was to complete it.

**Decision.** The complete design gains no more than two small changes do, and needs more memory. Payloads stay in the rows:

- A record of 384 bytes or more gets a slot whose size is a multiple of 64 (`getSlotSize`). The workload then uses an eighth as many slabs, and the hole that a row takes is one that another has just left, still in the cache.
- The padding starts with the record's checksum tag, so a replaced record is not hashed again. The tag is encrypted once more, since a sum of known tags can be forged. A start verifies it.
  A zero tag means "compute it", so the layout is that of 8709d7a4, and its files attach.

## Options

All ran at once on `internal/tools/viewbench`: 1.44 million rows, without AVX-512, two processors each, on an otherwise idle 32-core EPYC.
Each ratio is to the store of 8709d7a4 in the same round: the median and range of six rounds. That store took 22 to 27 µs live and 18 to 21 behind there.

| Option | Live | 4,000 events behind | Memory, MB | Code |
|---|---|---|---|---|
| Slots in steps of 8 bytes (8709d7a4) | 1 | 1 | 1,266 | |
| The prototype | 0.91 (0.88 to 0.93) | 0.95 (0.92 to 1.00) | | Cannot read, erase or restart |
| Separate slots, complete (f87e0b10) | 0.97 (0.94 to 0.98) | 1.01 (0.99 to 1.02) | 1,415 | About 650 lines, and a new public interface |
| The same without any hash of the old record, and with real loads after the prefetches: a bound | 0.95 (0.94 to 0.97) | 0.99 (0.93 to 1.03) | 1,415 | |
| **Steps of 64 bytes and a stored tag** (b5bac3b3) | **0.97** (0.96 to 0.98) | **0.98** (0.94 to 1.02) | 1,320 | About 50 lines |
| The same with real loads after the prefetches | 0.96 (0.95 to 0.99) | 0.99 (0.94 to 1.02) | 1,320 | Not kept |

Whole runs do not resolve a percent. These are single `perf` profiles on a busy machine: the samples of each step, for 100 samples in the rest of the live view, which no option changes.

| | Commit | Prefetch | Read, reduce and stage | Index | Sum |
|---|---|---|---|---|---|
| 8709d7a4's store | 14.3 | 4.9 | 11.5 | 3.0 | 33.8 |
| Steps of 64 bytes alone | 12.0 | 4.6 | 11.2 | 2.7 | 30.5 |
| With the stored tag | 10.1 | 4.5 | 11.5 | 2.9 | 29.0 |
| The prototype, whose copy of the payloads adds about 2 | 4.4 | 3.7 | 9.5 | 3.0 | 20.5 |
| Separate slots, first version | 14.3 | 3.7 | 11.9 | 3.0 | 32.9 |
| Separate slots, tuned (f87e0b10) | 10.2 | 3.7 | 12.7 | 2.9 | 29.4 |

## The complete design

A record had a reference: a slot's index, the payload's size and offset, and 16 bytes of the event's commitment, which authenticated the slot without a hash.
A slot had the key hash and the salt. Slots needed no undo records, because a replaced one was reused only after the commit. Holes kept replaced payloads until a commit deleted a row or made one pending.
A slab with too many holes moved its last payloads in a second commit. Reads, captures and saves joined the two parts, so digests, snapshots and saved states did not change. `Reduce` got a constant placeholder.

It passed 233 tests of `view` and `custody`, and a seeded model test with kills and markers. It had no test with real processes.

**Wrong guess: that the prototype's gain came from the separation.** It also changed the slabs' step from 8 to 64 bytes, which is a quarter of that gain. Most of the rest was work that it left out:

| Work that the prototype lacked | Share of a live view |
|---|---|
| Finding the field in each new state, with `LocatePayload`, and comparing it with the event's payload. The prototype's `Reduce` wrote the slot itself. | 1.1% |
| Copying the payload through the state and the staging area, where readers need it during a commit | 1.0% |
| Slabs that can shrink: their blocks and holes are cache misses after each batch of signatures | 1.5% |
| Building the state that `Reduce` and the index get | 0.5 to 1.1% |

Separation also costs a second address translation for each event, about 100 bytes a row, and SHA-256 over all payloads at a restart.
And the custody index does use old payloads: its undo log answers reads at a recent position. So it had to tell the view when it could do without them.

The first version kept a liveness flag for each slot, classes of 32 bytes, and payloads below 256 bytes in the record. Flags were two further misses for each event, and the profile still had many moves of records between classes.

## Other attempts

- **A cache of grants** in front of the verifier's map removes 0.8% of a live view's samples, and 0.4% behind. Six whole runs gave 0.96 live and 1.01 behind, against 0.97 and 0.98 without it.
  It takes 128 KiB for each verifier, so 256 MB on a node with 2,000 shards, and the benchmark's consecutive grants never collide in it. Not kept.
- **Loads after the prefetches.** This processor seems to drop some prefetches of a long record: the first copy of a state had 1.3% of the samples, and 0.3% after a loop that reads each line. That loop took 0.9%.

## Result

Three views ran at once, in four rounds for each workload: 8709d7a4, 853bfb45 without its two changes to the store, and 853bfb45. The medians and ranges of the last one's CPU time:

| Workload | Compared with | Live | 4,000 events behind |
|---|---|---|---|
| Default | The same commit without these changes | 0.96 (0.93 to 0.97) | 0.96 (0.94 to 0.98) |
| | 8709d7a4, which took 14 to 19 and 12 to 14 µs | 0.91 (0.85 to 0.92) | 0.94 (0.92 to 0.94) |
| `-epcis` | The same commit without these changes | 0.96 (0.93 to 0.98) | 0.95 (0.93 to 0.96) |
| | 8709d7a4, which took 15 to 21 and 12 to 17 µs | 0.83 (0.80 to 0.85) | 0.81 (0.80 to 0.84) |

The rows take 4% more memory: 1,324 MB against 1,268. **The plan's 0.89 and 0.86 for the row store are missed.**

## What stands in the way

The rows' share is now 22% of a live view, and no step exceeds 3.5%: `Reduce` 2.7, the misses of the index slot and of the record 3.5 together, the new record's tag 2.1, the history hash 1.0, and four copies 2.4.
Go's GCM hashes with 128-bit multiplications, so a wider kernel might save 1%. Not tried.
