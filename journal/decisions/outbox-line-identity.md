# The identity of a line in an outbox

## Problem

`append` named each line by a hash of its input so far. A scanner's second, equal scan therefore got the first one's receipt and was never appended.
Corrections were inferred from digests of refused lines, a backlog and links between inputs, and a restore made those disagree.

## Decision

An `id` is the only complete answer. For lines without one, the outbox records each input: its first line, its file's size, time and hash, and how its latest run ended.
`decideLine` turns those facts and the user's flag into repeat, new or ambiguous. Within one input, an edited version is matched as a multiset of fingerprints, which replaces the digests.

| Option for lines without an `id` | Result |
|---|---|
| Always a repeat | Loses events. |
| Always ambiguous | A job that uploads a growing file would always pass the flag, also after that file was rotated. |
| A repeat of the latest input only | Still loses the second of two equal scans. |
| A repeat if the payload has a time | Infers identity from content again. |
| A repeat of the same file, or of the previous run if that failed | The first choice, which [a review](../reviews/clients.md) rejected: every run of an offline scanner fails, so it lost the second of two equal scans. |
| A repeat of the same file, untouched or grown | The second choice. It lost the first lines of a file that was written again with its old content and more. `>` and `>>` leave the same inode, birth time and content, so no recorded fact separates them. |
| A repeat only of the same, untouched file | Chosen. |

Its cost is that a retry from a pipe, and a grown or corrected file, now need IDs or `--assume-repeat`.

For 200,000 lines, in two runs on a busy 32-core machine, the first upload took 7.2 and 7.7 s of user CPU time against 7.9 and 8.7 s before. A repeat took 2.7 and 2.6 s against 1.8 and 2.1 s.

## Order

An outbox has no copy of a saved event, so after a restore it can keep an input's order only by waiting for that input. Holding the whole queue would stop a device
whose old inputs are gone; only the lost lines' own input waits, and what is queued behind it.

A rerun queued its refused lines again, so a new grant saved an old release after a later hold. Never retrying would break the usual repair of a missing grant.
The outbox instead records each refused entry's keys until a later entry has one of them.

## Changed tests

- The tests of `cmd/chainlog/append_*_test.go` moved to `internal/tools/ingest`. The three expected failures after a restore are ordinary tests; their piped repeats state `AssumeRepeat`.
- `TestLinesAfterACorrectedOneOfTheFirstReleaseAreRecognized` replaces the test of missing digests. It first failed: an upload destroyed the events from which fingerprints are computed, hence `migrateQueue`.
- `TestFileIsARepeatOnlyIfItIsUntouched` expects a stop at a longer file. `TestRewrittenFileIsNotTakenForAGrownOne` checks the log after each answer to it.
- Piped repeats in `test/commands` and `test/archive` pass `--assume-repeat`.
- `outbox.txtar` and `outbox_correction.txtar` keep their counts of events. A corrected first line now needs the flag, and a refused line that is split in two needs none.
