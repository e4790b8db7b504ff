# Replicas read their history once for stored spellings

## Problem

c66c6c6 took a scheme in capitals for another key, so its index has no posting for it under the canonical key. Writers now normalize, so a condition missed even a hold that the same writer had stored.
An index that is rebuilt from objects lacked every unlisted spelling.

## Options

| Option | Result |
|---|---|
| List spellings in capitals | Hosts cannot be listed. |
| Send the given spelling with a condition | It helps neither another writer nor the child of a container whose row has expired. |
| Never expire such rows | Erasure removes keys, so views would differ. |
| Raise the index's version | The rebuild blocks all lookups, and drops the postings of evicted and erased events. |
| Scan in the background, and add what is missing | Chosen. |

The index stores the position up to which it may lack such postings. The scan lowers it, newest records first, and stores each missing posting as its own key, since runs are immutable.
An index without any skips that lookup. A country that began at feature level 2 never scans.

## Open

Lookups do not wait for the scan (`TestScanAddsUnlistedSpellingsToARebuiltIndex`). Waiting would stop every condition on a new GS1 identifier while the replicas download their history, and for as long as the store is down.
Nothing records a shard's position at level 2, so a new replica of an upgraded country also reads later segments. The scan's rate on a large history has not been measured.
