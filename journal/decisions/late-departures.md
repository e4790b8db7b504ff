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

The deadline still follows from types and log times. Past it, a pinned row stays, but the next event starts a new row, and a tombstone that unpins it removes it.
So a view that never saw the pinning payload has the same rows from that tombstone on, and it serves none before.

The pin is the lowest bit of the row's expiry, so stubs keep it and no format changes. That rounds deadlines up to even seconds, only for definitions with `IsPinned`.

## Open

The new row does not know the receipt's time. So a second late departure, after the first one's deadline, still expires it (`TestSecondLateUploadAfterTheRetentionKeepsTheRow`). Only the recorded expiry fixes that.

## Tests

The custody model has late departures and pins, and compares tailing, replaying and restored views. It found that a read at an earlier position took a replaced row for an expired one; the index now remembers those.
`TestViewsAgreeAfterTheErasureOfAPin` covers a snapshot during the rebuild.
