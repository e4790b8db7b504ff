# One order for each entry of an outbox

## Problem

Each round of patches to the outbox's behavior after a restore was followed by about six new bugs. The rule was nowhere written down, and three mechanisms each had an order: the queue, the lost entries and the marks of refusals.

## The model

`orderModel` in `internal/tools/ingest` states five rules. `TestRandomRunsAndRestoresMatchTheModel` checks each run of `append` against them, over 30 random steps:
new, grown, corrected and partly repeated inputs with and without IDs; offline and unanswered uploads; a narrower grant; `--skip-lost`; and restores of any prefix of any earlier history. A second test fills the disk.
`-seeds N` gives the first test more seeds. It has no conditions, ports or proxy, and a run ends by its timeout rather than by a kill.

| Code | Failing seeds |
|---|---|
| Before | 9 of 200 with a wrong order or result, and many more with a stopped queue |
| One order, checks of former signatures, and replaced lines | 6 of 500 with a wrong order, each after three restores |
| A superseded entry stays superseded | 1 of 1,000: a partial repeat of a corrected file |
| A narrower rule for replaced lines | 0 of 1,000, and 0 of 400 on a full disk |

The model first also demanded that the queue does not wait for a lost line that a further restore has brought back. The outbox notices that only when the line is repeated, as the docs say, so the model now allows the wait.

## Decision

An entry keeps the order with which it first joined the queue, through refusals and restores. For each key of a refused entry, the outbox stores the highest order that was saved. `checkRetry` compares the two.
That replaced a mark for each key and entry, the sequence of refusals, and the exceptions for requeued and conditional entries. The marks of earlier versions stay in the file and are read at an entry's first retry, so an upgrade needs no disk space.

Deciding at the upload instead of in `Enqueue` would also have removed the scan of the queue. It was not built: an offline repeat of every superseded line would be `unknown` and would store its payload again.

## Cost

A refused line that was saved later has its first place in the order of lost lines, not the place at which it was saved. The lines of one key have the same order either way.
