# The list of open holds

## Problem

An officer could ask for the holds of one key, but not for all. A custom view of holds disagreed with `get` after erasures, splits and releases under other spellings.

## Options

| Option | Result |
|---|---|
| A second view definition | Not built. It repeats the custody rules, and costs another replay and snapshot. |
| Search the replicas for events of a hold's type | Not built. They have no index by type, so it reads the whole log. |
| One more term in the custody index, and `resolveHold` for each hold | Chosen. A row with an open hold never expires, so the term is complete without history. Other events pay one comparison, and no format changes. |

## What no design can answer

A row whose events are all erased keeps its holds and loses its key. Its release can be in a port, whose key hashes differ, or under another spelling. If that is erased too, only the key links the two, and erasure has
removed it on purpose. `get` has the key from its caller. Omitting such a hold could hide an open one, and refusing the call would disable it for good, so it is listed with `may_be_released`.
