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

## Lookups during the scan

At first lookups did not wait, so a condition could miss a hold. Waiting at feature level 1 would fail appends in a rolling upgrade, where all replicas can be scanning at once.
So `upgrade finalize` waits for every scan, and from level 2 an unscanned replica answers `not_ready`. A search marks its hashes as unlisted, so other keys are not affected.
After a restore from objects, conditions on GS1 identifiers therefore wait for the scan. Nothing records a shard's position at level 2, so it also reads later segments.

`BenchmarkScanSpellings` read 114,000 to 303,000 local records a second in a shard of 50,000, and 120,000 to 175,000 in one of 500,000 (700-byte payloads, two runs each, 32 cores at a load of 500).
The rate from a remote object store has not been measured.

`TestUnscannedReplicaDelaysFinalizeAndThenReportsNoAbsence` replaces the expected failure in `TestScanAddsUnlistedSpellingsToARebuiltIndex`.

## Holds whose spelling is erased

A row whose events are all erased keeps its holds and loses its key. If a shard has such a row, the view follows the postings of the queried link to stubs, and their key hashes to rows.
A posting names only an entry, so a hold also gets one under its link and key hash. Without that, an entry with two erased keys would give one shipment the other's hold.

**Limit.** If a replica builds its index after the erasure, the log has only the stub's type, a salted commitment and the hash of the spelling. Hosts and queries cannot be enumerated,
so two logs with holds on different shipments look alike. The same holds within an entry for an index of c66c6c6, which has only the entry's posting.
No design recovers that for erasures that have happened.

## The tombstone records the link

Postings are derived, so `get` lost such a hold once a majority had rebuilt their indexes (`TestEventsUnderAnotherHostsDigitalLink`).

| Option | Result |
|---|---|
| Append the hold again under the canonical key | An eraser may not append holds, and the hold would change its author. |
| A new field of tombstones | A new signed format, which feature level 1 cannot use. |
| A second target, under a hash of the canonical key | Chosen. It covers nothing, every release accepts and indexes it, and it is saved with the erasure or not at all. |

It reveals what a stub under the canonical key would. A key with `erase` can forge one, which shows another keyless row's open hold on a shipment and lifts none.
Postings still serve tombstones without a reference. Whoever knows the spelling can add one by erasing the event again.

## An answer of "unknown" for a hold without a reference

It was considered, and not built. The stub of such a hold equals that of a hold under any plain or canonical key, which never has a reference. So one erased hold of any key would stop `get` of every GS1 identifier in the shard,
until someone who knows the erased key releases it. Limiting the refusal to the shipments with a posting in that entry fixes only the index of c66c6c6, and nothing tells that index from a later one, whose answers are right.
`TestGetShowsAHoldThatWasErasedWithoutAReferenceBeforeItsIndex` is the expected failure.
