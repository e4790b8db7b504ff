# Aliases replace the search for unlisted spellings

## Problem

Feature level 1 stored keys as they were spelled. [Replicas indexed such keys under a hash of the canonical key](stored-spellings.md), and scanned their history for older ones.
Those postings differed between replicas and vanished with an index, so every reader took a majority's union, and holds with erased keys needed a second mechanism, the hold reference.
A model-run design review counted 9 known issues and 29 bug files for spellings and event identity.

## Rule

`upgrade migrate` appends one alias for each unlisted spelling, and opens each open hold of an erased spelling again under the canonical key. `internal/spelling` has the invariants.

## Where the alias is stored

The first design put the alias under the canonical key. Conditions then need no code at all. It was dropped before it was built, for these counterexamples:

| Case | Under the canonical key | Under a derived key (chosen) |
|---|---|---|
| Views of 8709d7a4 and users' own views run during the migration | The alias becomes the shipment's last event. It replaces `last_payload`, and gives a delivered shipment a row and a place in `holdings` again. | One further row under a key that nobody queries |
| `erase` cannot read the aliases, as without `read` or while the object store is down | It must refuse the whole erasure, or destroy the only record of the spelling. | It erases the rest and fails, and a repeat finds the spelling. |
| A program erases exactly the canonical key | The other spellings' expired rows and erased holds are hidden. | No effect |
| Finding the aliases | A read of the key's whole history, evicted records included | One position list, which is empty for almost every key |

The derived key costs three things. A condition needs one more hash. During the rolling upgrade, the two versions name different positions as such a key's condition: the event's and the alias's. Both fail a stale condition.
And an `erase` of 8709d7a4 leaves the alias, with the spelling in it; a repeat with this version removes it.

The key contains the hash under which 8709d7a4 searches for postings. So a node can tell that such a search would miss an aliased shipment in an index that it has rebuilt, and refuses it.
Refusing every such search was dropped: views of that release would fail for each GS1 identifier during the upgrade.

## How a view knows the aliases

| Option | Result |
|---|---|
| Search the replicas at each read | A majority for each `get` of a GS1 identifier, which was two of the known issues |
| Let the alias row expire, and search once it may have | The same in any shard that is older than a day |
| Take the row's last payload | Any appender could replace it, or expire the row with `delivered`, and so hide a hold. |
| Keep the spellings as facts, in a row that never expires | Chosen. Past 32, the view reads the alias key's history. |

The memory follows the number of shipments with unlisted spellings, which is fixed at the migration. If a country has very many, the set of removed keys could let these rows expire.

## Holds whose key is erased

A hold reference and a posting are both hashes of the canonical key, so the command needs that key's text. It tries every key of the country, in a second read that happens only if such a hold exists.
A shipment whose only event is the erased hold has no text anywhere, yet `get` of 8709d7a4 shows that hold, since its caller brings the key. So the command stops at each unmatched hold, until the operator names the key or accepts the loss.
The stub of a plain key looks the same, and stops it too. That also ends the case in which `get` silently omitted a hold that had lost both its reference and its postings.

The new hold is conditional, so that it cannot undo a concurrent release. An alias by key hash would keep the hold's position and author, but no reader could refute a forged one.

**Limit.** A spelling whose events were all erased before the migration, and that has no open hold, no longer counts for a condition. `TestConditionCountsAnErasedUnlistedSpelling` is the expected failure.

## Conditions before the migration

Nodes that have opened stopped data serve operators before the migration. An operator's conditional release then missed a hold under an unlisted spelling, since neither postings nor aliases counted.
Those nodes now refuse such a condition until the marker. They admit one that opens a hold, which the migration needs.

## What stays

The check of an erasure keeps its form for countries below level 4. Deleting it was tried: `erase` then has to refuse an unmigrated country, and a recovered one with a node down cannot migrate.
Its operator could erase only with `--remove-hold all`, which is worse than the weaker check.

## Timings

Wall time of each command, with three nodes and a view on four cores of a shared machine. Each is the median of 3 to 15 runs in one cluster, so only large differences count. The shard has 100,000 GS1 keys.

| Shard | Command | 8709d7a4 | After |
|---|---|---|---|
| Never at level 1 | `erase --dry-run --remove-hold all` of all keys | 2.5 s | 0.61 s |
| | `history` | 54 ms | 29 ms |
| | `get` of a key on hold | 48 ms | 42 ms |
| Every key under another host's link | `upgrade migrate`: 102,000 aliases and one erased hold; single runs | | 4.7 and 5.1 s |
| | `erase --dry-run --remove-hold all` of all keys | Stopped after about 7 minutes | 5.2 s |
| | `history` | 89 ms | 53 ms |
| | `get` of a key on hold | 102 ms | 70 ms |
| One shipment with 2,000 spellings | `get` | 150 ms | 112 ms |
| | `history` | 9.1 s | 0.09 s |

The last row did not improve with aliases alone: that run reached its time limit there. Each spelling had its own search, and fetched the shared records again. One search for up to 2,048 spellings is the whole gain.

## Tests

`TestMigratedKeysMatchModel` writes seeded histories with five spellings to nodes of 8709d7a4 at level 1, erases a third of the events before and after the migration, and compares `get` and `history` with a model.
