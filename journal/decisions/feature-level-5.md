# Feature level 5: its numbers and formats

Several features need new entry kinds or verdicts at once. Their first versions, in 3ec91b88, each took the next free number and needed only level 2,
so a running country would have admitted them while older replicas decoded them as malformed. They now share one level, and this file allocates its numbers.

**Only the hold rule is implemented** ([its decision](hold-permission.md)). The rest is a design, checked by reading against the rules and not by a model.
`docs/format.md` gets each part when it works. Whoever implements a part may change it, and then changes this file.

## Rules for every part

1. **New bytes were malformed before.** So no stored entry's verdict changes. The frozen `malformed` vectors must stay malformed, which rules out two obvious encodings (below).
2. **A level is no part of a verdict.** `Entry.GetFeatureLevel` must return 5 for each new form, also inside a `CreateShard` or an inherited record.
3. **New state is absent while it is empty**, so that the state hash of a shard that uses none stays the same.
4. **A fact that `Reduce` needs must be derivable for a single record**, since rebuilds and queries read a key's history without the verifier's state.
   `Verdict`, `GrantCache.DescribeRecord`, the view's record buffer and `rebuilds.go` each carry such a fact; `LacksHoldPermission` is the pattern.
5. A new kind that a proof or a start needs goes into `pinnedKinds`, and one that a port inherits into the import.

## Numbers

| Space | Number | Use |
|---|---|---|
| Entry kind | 17 | `hold_rule` (implemented) |
| | 18, 19 | `legal_hold`, `legal_release` |
| | 20 | `retire` |
| | 21 | `retention_cutoff` |
| Permission | 64 | `hold` (implemented) |
| | 128 | `read-own` ([implemented](read-own.md)) |
| | 256 | `legal-hold` |
| | 512 | No permission: a party follows |
| Change of a genesis | 18 | The shard starts with the hold rule (implemented) |
| Part of `inherit` | 6 | An end with the index of the hold rule (implemented) |
| State section | 6 | Open legal holds |
| | 7 | The retention cutoff |
| Target index | 65,535 | A key's events up to a position |
| Event type | `chainlog.link` | A link. `chainlog.alias` is taken. |

Next free: kind 22, permission 1,024, change 19, part 7, fact 8, section 8. Section 4 stays unused.

## Permissions and parties

The field had no room: one byte, six bits used, three permissions to add. And bit 64 in that byte is the frozen vector "unknown permission".
A zero byte was malformed too, and its vector continues with a zero, so it is the escape:

```
permissions = u8 (1 to 63)
            | u8 0, varint bits (at least 64), then text party (1 to 128) if bits has 512
```

The bits without 512 are never 0. A grant that uses nothing new keeps its bytes, in entries and in checkpoints' leaves.

| Permission | Who has it at first | Within |
|---|---|---|
| `hold` | Nobody, until the hold rule starts | A subset, as always |
| `read-own` | Implied by `read`; never encoded for that | `read` includes it, in `Permissions.Contains`. |
| `legal-hold` | Grant 0, always. Its permissions are not encoded, so no hash changes. A new country's creator names it. | A subset |

`hold` needs an entry because it takes something from existing grants. The other two only add, so an ordinary grant from the root keys suffices.
`entry.AllPermissions` keeps its six: a program that issues it must not start to fail, or to hand out holds.

A **party** is the holder's name in hand-overs, normalized like a holder. If the issuer has a party, the new grant has the same. If the new grant has `read-own` and its issuer lacks `read`,
their parties are equal, or both absent; otherwise an unbound key with `read-own` could name any party and read its shipments. A grant's party never changes, so its own record gives it.

## Legal holds

```
legal_hold    = [32] id, text case (1 to 256), list<[16]> key_hashes (0 to 16,384, strictly ascending)
legal_release = [32] id
section 6     = for each open hold, in ascending order of id and without a count: legal_hold, bool is_complete
```

- Both need `legal-hold`. A `legal_hold` opens its ID, or adds key hashes to it under the same case (`invalid_target`). At most 16,384 holds and 262,144 hashes are open (`limit_exceeded`). `legal_release` needs an open ID (`invalid_target`).
- A tombstone with a target whose key hash an open hold lists gets the new code `legal_hold`, after its permission check. So does every tombstone while a hold is not complete. A proof or history file checks only the permission.
- The ID is random. 3ec91b88 hashed the case and the key, which confirms a guess of the key, and differs from no other shard's.
- **Ports.** The end of an import reads section 6 of the proved state, and opens each hold with no key hashes and `is_complete` 0. The first `legal_hold` with that ID in the port completes it,
  so `shard create` sends one entry for each hold, even an empty one; a hold with more than 16,384 keys is several IDs. No fact type is needed, and the first version's fact broke the import's proof.

## `retire`

```
retire = text view_name (1 to 256), varint checkpoint, list<[16]> key_hashes (1 to 32,768, strictly ascending)
```

It needs `attest`, and `checkpoint` is below its position (`invalid_target`). It sets `pending_since`, since it changes views. It has no view version: later versions apply it too.
Position lists select it by kind only, so a removed key costs the replicas no posting.

## `retention_cutoff`

```
retention_cutoff = i64 time (above 0)
section 7        = i64 time                    that of the last accepted entry
```

It needs `erase`, and `time` is below the entry's timestamp (`invalid_target`). No verdict uses the state. It lets any runner limit how far one run advances. A port does not inherit it.

## Tombstones

```
tombstone = list<target>                       1 to 1,000, as before
          | u8 0, list<target>                 the tombstone has its links
target    = [16] key_hash, varint position, u16 index
```

| Position | Index | Covers the key's events |
|---|---|---|
| 0 | 0 | All before the tombstone |
| P | Below 1,000 | The one at (P, index) |
| P | 65,535 | **Bounded:** all at P or earlier, and before the tombstone |

Both new forms were malformed. The vector "tombstone without targets" starts with the same zero, and must be shown to stay malformed. A bounded target has its bound in `position`,
so code that takes a nonzero position for one event must change: `GroupEventTargets`, the stores' erasure backlog, snapshots' stubs, and the proxy's subscribers, which get today's targets.

"Has its links" states: *each event that this tombstone is the first to cover either has a link before the tombstone, or stated nothing about custody.* It is the eraser's word, and no verdict checks it.
For views it has two more meanings. A bounded target with links removes no hold and ends no packing: it is many single targets. Without links it is the erasure of the whole key at P.

## Links

A link is an **event** of type `chainlog.link`, under the key of its original, with a fresh salt. It is no entry kind, because a holder or parent must stay erasable, and only events are.
A whole-key target then covers it, the key's history has it, and no index changes. Its payload is one JSON object, so that every reader can print it:

```
{ "original": [POSITION, INDEX],
  "origin": [POSITION, INDEX],           only if the original is itself a link: that link's origin, or else its original
  "log_time": MICROSECONDS,              of the origin
  "event_time": MICROSECONDS,            as stated, before the limit by log_time; absent if the payload had none
  "party": TEXT,                         of the origin's grant; absent if it had none
  "event_id": TEXT,                      see below
  "first_match": [POSITION, INDEX],      the key's first event with the same exact identity; absent if that is the origin
  "is_declaration": true,                the claims are those of the event that it withdraws
  "is_parent": true,                     the event names the key as a parent
  "hand_over": { "to": TEXT },           empty if the holder was unknown
  "packing": { "relation": "aggregation" | "association", "action": "add" | "observe" | "delete" | "empty",
               "parent": KEY, "quantity": DECIMAL_TEXT, "uom": TEXT, "is_class": true } }
```

No member has a name that the custody rules read in other payloads. An unknown member, or a payload that does not parse, makes the link count as an erased event without one.

**It counts** if all of these hold. The first such link of an original decides.

1. Its grant has `erase`. That never changes, so the grant's record gives it.
2. It is after its original, and before the first tombstone that covers the original, and that tombstone has its links.
3. No key target without links covers its origin.

Its facts then have the **origin's** order: event time, log time and address. It is no event for `event_count`, the last event or a row's retention.
An erased link is like any erased event: it stated nothing if its tombstone has links, and makes the holder unknown otherwise.

A replay meets a stub before the tombstone that says what the stub means. So the reducer keeps "erased" and the link as pending facts, and **the view hands it each tombstone with links**, which settles them.
A flag in the stub would avoid that, but it changes the stub's frozen encoding and every compaction. An empty link for each erased event would double what retention writes.

The eraser needs `append`. Admission now refuses `erase` with type prefixes, and must allow exactly `chainlog.link`, so that a retention key can write nothing else.

### Why it confirms no guess of the erased payload

Every member is a value that survives on purpose, or an address. None is computed from any other member of the payload, and the original's salt is not copied, so its commitment stays closed.
That excludes the identity digests, which hash the whole event without a salt, and `urn:chainlog:objectsHash`. An `eventID` can be such a hash too: the CBV defines `ni:///sha-256;...` over the event's content.
So a link carries an ID only if it is a UUID of version 1, 4, 6 or 7, and otherwise matches loosely. `first_match` shows only that two events were equal, and the planner erases both or neither.

A link does keep the holder, the parent and the time. If those are the personal data, the tombstone has no links, and also targets the links of earlier erasures.

### Counterexamples

| Simpler design | What goes wrong | Answer |
|---|---|---|
| Append a plain copy, then erase the original | A packing and its unpacking have one event time. The copy's later position reverses them, and the item gets a hold (seen on real processes). | The origin's address orders it. |
| A link counts at once | The eraser stops before its tombstone. A lot's quantity then counts twice. | Rule 2 |
| Any writer's link counts | A scanner backdates a hand-over, or unpacks a held item in the past. An old event may have the type. | Rules 1 and 2 |
| A link counts under any tombstone | One eraser keeps the holder, while another erases it as personal data. | Only the first tombstone decides. An eraser that finds another one first erases its own links. |
| A link outlives the erasure of its key | A bounded target ends at P, and a concurrent link is after P. The erased packing returns. | Rule 3. The key's eraser then reads from P to its tombstone, and erases such links. |
| No flag: an event without a link stated nothing | Stored tombstones would change their meaning, and erasing a personal holder would show the previous holder as the present one. | The flag |
| No flag: an event without a link is unknown | Erasing an inspection that names a driver makes the contents' holders unknown, as today. | The flag |
| The link has no party | It is under the eraser's unbound grant, so a competitor's claim becomes a hand-over. | `party`. An audit can compare it with the stub's grant. |
| The link has the identity's digest | It confirms a guess of the driver's name. | `event_id` and `first_match` |
| Only loose matching | A wrong event, its declaration and its correction match each other loosely. Erasing them makes the holder unknown. | `first_match` keeps exact matches among stored events. |
| A link names only its original | Retention's bounded target covers an earlier link that is still in force. Its replacement would take that link's later order. | `origin` |
| A link is an ordinary event for retention | It revives an expired row, or ends "departed". | It is ignored there. |

**Left open.** A later delivery or declaration of an erased event without a usable `eventID` matches only loosely, so an answer that depends on which event it meant is unknown.
A link moves its key's last position, so it fails one conditional append.
