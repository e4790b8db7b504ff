# Only a release lifts a hold

## Problem

An independent model-run evaluation of 8709d7a4 held a container, and then had a scanner append an unpacking. The pallet showed no hold. A repacking, an error declaration
and the expiry of the pallet's row did the same. An answer used only the current links.

## Decision

A shipment has an open hold of another key if that key was its ancestor at any prefix of the log since the hold's opening. Prefixes end at entries, and log times order those of several shards.
Event times cannot decide this, since the writer of an unpacking chooses its event time. `internal/custody/rules/inherited_holds.go` has the invariants.

| Question | Choice | Rejected, and why |
|---|---|---|
| Where an inherited hold is | Derived for each query | In the content's row: `Reduce` sees one row, a hold would write 100,000 rows, and the packing can be in another shard |
| How a prefix is evaluated | The existing resolver, on the facts of that prefix, for one child and one parent | A second, incremental implementation of repeats, loose matches and quantities |
| Which prefixes | The hold's opening, and later facts that can start the link or that arrive while it exists. The search goes down from the held key, with ranges. | All of them: quadratic in a crate's trips |
| A withdrawn packing | It stays in the row, inside a fact that other rules ignore | Reading the history after each declaration |
| What a single release names | The opening's position and index, in the **type**: `customs_release.vet@1234.0` | The payload: its erasure would undo the release, and `customs_release.vet` also lifts the key's own hold. The container's key in the type would survive its erasure. |
| Whether it covers the key's contents | No | A scanner could pack any held item onto a pallet that is about to be released |

Every type that starts with `customs_release.` needs the permission `hold`, and a grant for `customs_release.vet` covers the new one.
The unnamed hold's form is `customs_release@1234.0`, which the verifier also reserves. Its first form had a dot, and was [a bug](../bugs/releases-of-inherited-holds.md).

A port's release of a country's hold, and a later opening, change which opening an answer shows. So the reader resolves those first, and then decides inheritance and single releases for the resolved opening.

## What a reused crate costs

Any former parent may have an old hold, and only its row tells.

| Option | Verdict |
|---|---|
| Keep only the parents that have had a hold | Impossible in a row, for the same reason as above. It needs an index from held keys to their past contents, which a restart cannot rebuild from the rows in memory. |
| Keep the distinct parents in the row | Unbounded, and it saves only the crate's own history. The parents' rows are the cost. |
| **Read each distinct parent once, from the crate's history** | Chosen. Prefixes are evaluated only below a parent with an open hold. |
| **Ignore an ancestor's packings that had ended before the shipment came in** | Chosen too. The contents of a reused crate or container then read no history. |

`BenchmarkGetOfAReusedCrate`, one run on three shared cores, with all rows in memory and the history cached, in ms:

| Trips | The crate at dc62ca92 | The crate now | An item in it at dc62ca92 | That item now |
|---|---|---|---|---|
| 1 | 0.03 | 0.05 | 0.05 | 0.05 |
| 30 | 0.6 | 0.6 | 0.4 | 0.3 |
| 200 | 0.4 | 3.4 | 0.3 | 0.3 |
| 2,000 | 0.4 | 41 | 0.4 | 0.3 |

So the crate's own `get` takes about 20 µs for each trip, and a history read for each former container that has expired. A lot likewise reads the containers that no longer have any of it.
`get` of an expired key now reads its history, too. A view that listed its shard's open holds could bound all three by the oldest opening; that is not built.

Whole `get` commands on a `dev` cluster with three shared cores, in ms, as the first and the median of the next five. Only the first container has a hold, which 8709d7a4 does not show.

| Former containers | Crate, 8709d7a4 | Crate, now | Lot, 8709d7a4 | Lot, now |
|---|---|---|---|---|
| 1 | 77, 76 | 84, 79 | 87, 89 | 50, 64 |
| 200 | 76, 102 | 114, 97 | 126, 83 | 108, 96 |
| 2,000 | 90, 95 | 351, 133 | 246, 113 | 265, 137 |

No run had expired containers.

## Checks

`TestInheritedHoldsMatchModel` compares views that tail, replay or start from a snapshot, with limits of 1, 2 and 32 facts, expiry, erasures and two merged shards, against a model that rebuilds every prefix.
It passed 1,500 cases. `TestUnpackedContentsKeepTheHoldAcrossASplitUntilARelease` runs the commands across a port's opening.

Several tests of quantities and repeats had used a hold from the start to see whether a lot was still in its container. They now place the hold after the events.
