# Feature level 5: its numbers and formats

Several features need new entry kinds or verdicts at once. Their first versions, in 3ec91b88, each took the next free number and needed only level 2,
so a running country would have admitted them while older replicas decoded them as malformed. They now share one level, and this file allocates its numbers.

**The table marks what is implemented**, such as [the hold rule](hold-permission.md). The rest is a design, checked by reading against the rules and not by a model.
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
| | 18, 19 | `legal_hold`, `legal_release` (implemented) |
| | 20 | `retire` |
| | 21 | `retention_cutoff` |
| Permission | 64 | `hold` (implemented) |
| | 128 | `read-own` ([implemented](read-own.md)) |
| | 256 | `legal-hold` (implemented) |
| | 512 | No permission: a party follows |
| Change of a genesis | 18 | The shard starts with the hold rule (implemented) |
| Part of `inherit` | 6 | An end with the index of the hold rule (implemented) |
| State section | 6 | Open legal holds (implemented) |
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

Implemented, without the random ID that this file first gave them: [the decision](legal-holds.md).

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

Implemented ([its decision](bounded-erasure.md)), with one change: all bounded targets of a tombstone have the same position.

Both new forms were malformed. The vector "tombstone without targets" starts with the same zero, and must be shown to stay malformed. A bounded target has its bound in `position`,
so code that takes a nonzero position for one event must change: `GroupEventTargets`, the stores' erasure backlog, snapshots' stubs, and the proxy's subscribers, which get today's targets.

"Has its links" states: *each event that this tombstone is the first to cover either has a link before the tombstone, or stated nothing about custody.* It is the eraser's word, and no verdict checks it.
For views it has two more meanings. A bounded target with links removes no hold and ends no packing: it is many single targets. Without links it is the erasure of the whole key at P.

## Links

[Their decision](links.md) has the design, and what changed when it was built.
