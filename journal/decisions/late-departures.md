# A payload can pin a row, but not move its deadline

## Problem

A `shipping` that was uploaded after the later `receiving` expired the row. Only event times tell that from a real departure, and a view that replays a compacted log may lack them.
If it removed other rows than a running view did, their snapshots would differ for good.

## Options

| Option | Result |
|---|---|
| No expiry after a departure | A port's memory grows without bound, and `holdings` lists all that a party has shipped. |
| The writer marks a late event's type | It may not read the shard, and stored events stay wrong. |
| A local index keeps such rows | A view that starts from a snapshot lacks them. |
| An entry records each expiry | Exact, but a node would have to run the custody rules. |
| A pin that erasure can only remove | Chosen. |

The deadline still follows from types and log times. Past it, a pinned row stays, and a tombstone that unpins it removes it.
So a view that never saw the pinning payload has the same rows from that tombstone on, and it serves none before.

The pin is the lowest bit of the row's expiry, so stubs keep it and no format changes. That rounds deadlines up to even seconds, only for definitions with `IsPinned`.

## Events after the deadline

At first the next event started a new row, which did not know the receipt's time, so a second late departure expired it (`TestSecondLateUploadAfterTheRetentionKeepsTheRow`).
The guess that only a recorded expiry could fix that was wrong.

| Option | Result |
|---|---|
| The new row inherits the receipt's time | A tombstone matches a row only from its first position, so snapshots would keep erased content. |
| It inherits only the pin | A real departure could not end it, and any earlier event's erasure would have to. |
| Pin every departure that is uploaded a day late | A backfill of departures would stay in memory. |
| The pinned row continues | Chosen. |

A view without the pinning payload starts a new row at that event, in that event's page. So a continued row moves to that page, and keeps its first position and history hash.
The rebuild after a tombstone verifies the whole history, and restarts the row wherever a checkpoint would now have removed it. It reads checkpoints only for an event that follows an unpinned row's deadline.
Both kinds of row must get equal deadlines, so a hold or release after the deadline resets the phase.

Pages no longer partition first positions, so each keeps their bounds for `ListCreationsAfter`. The index's list of replaced rows is gone. Rows differ from those of version 5, hence version 6.

## Tests

The custody model has late departures and pins, and compares tailing, replaying and restored views.
`TestViewsAgreeAfterTheErasureOfAPin` covers a snapshot during the rebuild.
`TestViewsAgreeOnRowsThatContinuePastTheirDeadlines` compares the digests and pages of five views after random pins, deadlines and erasures.
