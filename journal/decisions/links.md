# Links: an erasure keeps what an event stated about custody

## Problem

Erasing an item's packing hid every earlier and later hold of its container, and erasing an inspection that named a driver made the contents' holders unknown.
The first design, in `feature-level-5.md` at dc62ca92, was checked only by reading. This is what was built. `internal/custody/rules/link_event.go` has the rule and its invariants, and `docs/reference/format.md` the payload.

A link is an event of type `chainlog.link` under its original's key. It is no entry kind, because a holder or parent must stay erasable, and only events are.

## What changed from the first design

| First design | What goes wrong | Now |
|---|---|---|
| The reducer keeps stubs and links pending until the view hands it the tombstone | Retention writes 1,000 links before one tombstone, and a row keeps 32 facts of a kind. That row would need its history for ever. | The view looks ahead: `Event.FindErasure`. A tombstone with links always rebuilds its rows, also in a replay. |
| A link counts if its grant has `erase` | One more fact to derive in verdicts, grant caches and rebuilds | It counts under the tombstone's own grant. Two erasers' links then never mix. |
| The first link of an original decides | It needs state | Duplicates have one identity and one order, so they are repeats. |
| A link that does not count needs no replacement | Eraser B reads A's pending link, A's tombstone lands, and B's bounded target erases that link. The statement is lost. | B replaces it, with the content of the original, so that a forged link is not laundered. |
| `first_match` keeps exact matches | A loose declaration or a respelled repeat stops matching, and a withdrawn event counts again | Each of the four digests becomes a label: the first event that had it. The erasure covers the whole group. |
| A later event matches a link "loosely" | The loose digest covers the erased members too. Matching by time alone made a correction uncertain, since it shares its time with a declaration. | `compared_through`: only an event that the planner did not see is an uncertain match. |
| A link is applied like an event | It can precede a repeat or a declaration that the row has already, and must take its place | The merge of two shards' facts applies it. |
| `is_parent` | A stub already counts as a parent's event | Dropped |
| A link does not affect retention | The view could not keep a pinned row's deadline | It restarts the 1 or 14 days, and changes no phase. A row that a link starts counts as none, and lasts a day. |
| `party` | No grant has one yet | Whoever adds parties adds the member. A link with an unknown member counts as an erased event without a link. |

The first six came from working through schedules while writing the model, and not from its runs.
One test then failed for a reason that reading had missed: a rebuild that started from a tombstone with links kept its first pass when it found an earlier one without. A holder that had been erased as personal data returned.
The model's 845th case under a new seed refuted the first form of `compared_through`: the planner ignored declarations that were erased already, so a second erasure made a holder unknown.
That form also let either link vouch for a pair, so erasing a late declaration made its match certain again. Now the planner reads earlier links, and each label must cover the other event.
The 3,712th case then had two links of one event with different values, and the merge kept the lower. It now keeps the higher.

## Counterexamples that the first design already had

| Simpler design | What goes wrong | Answer |
|---|---|---|
| Append a plain copy, then erase the original | A packing and its unpacking have one event time, and the copy's position reverses them | The origin's order |
| A link counts at once | The eraser stops before its tombstone, and a quantity counts twice | Only once the tombstone exists |
| Any writer's link counts | A scanner unpacks a held item in the past | The tombstone's grant |
| A link counts under any tombstone | One eraser keeps the holder that another erases as personal data | The first tombstone decides |
| A link outlives the erasure of its key | A concurrent link follows the bound, and the erased packing returns | The origin's erasure must have links |
| No flag in the tombstone | Either stored tombstones change their meaning, or erasing an inspection makes holders unknown | `HasLinks` |
| The link has the event's digest | It confirms a guess of the driver's name. So can an `eventID` that is a hash. | Labels, and only UUIDs of versions 1, 4, 6 and 7 |

## Checks

- `TestErasuresWithLinksMatchModel`: single and bounded targets, links of links, two concurrent erasers, interrupted and forged links, whole keys, expiry and low limits. The model takes such an erasure to change only the count and the last event.
  Views that tail, replay and start from a snapshot must agree with it, and have one digest.
- `TestErasureWithLinksChangesNoAnswerAboutRespelledEvents` compares two logs, with respellings and ambiguous declarations that the model lacks.
- `TestLinkDependsOnNoErasedMember`: two events that differ only in an erased member have equal links.

Of ten deliberate faults in this rule and the [rule on holds](inherited-holds.md), the models' usual 100 cases found seven. The other three have their own tests.

## Left open

Without a usable `eventID`, a label matches only within its shard and its erasure. A later declaration makes the event uncertain rather than withdrawn, which keeps holds and makes a holder unknown.
A repeat in another shard counts as another event, so it outlasts a declaration that was erased. A link moves its key's last position, so it fails one conditional append.
