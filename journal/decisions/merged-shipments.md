# One answer from several shards

## Problem

A shipment has a row in each port that it passed, and under each stored spelling of its key. `get` read one row, so it missed a hold in the country's
shard and a hand-over in the next port. Records may not move to another country's nodes.

## Options

The first two were rejected on paper, and have no measurements.

| Option | Result |
|---|---|
| A view over all countries | Holds every country's records in one place. |
| Merge each shard's finished answer; the latest wins | Wrong. A child that is packed in one shard inherits its container's holder and holds there. Another shard sees only the unpacking, which changes nothing in its answer, so the merged child stays packed. An error declaration in another shard is lost in the same way. |
| Merge the rows' facts in the client, and resolve once | Chosen. |

## Choice

`custody.Merger` joins the stored rows of each normalized key, and applies the rules that a view applies to one row, so there is one definition of
custody. It costs a round of requests for each level of nesting, since a row names the parents and children to read next. Shards have no common order, so
the answer names each shard's position.
