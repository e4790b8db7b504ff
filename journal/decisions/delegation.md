# Delegation

## Problem

Every entry must verify against a chain of signing authority, with the same verdict on every replica, view and auditor, from any
checkpoint. A shard has 20,000 or more grants, and the check runs for every entry in every view.

## Choice

A grant is an entry in the shard that it governs, and its position is its name. Entry N is judged against the state after N-1, at the
entry's own timestamp.

| Option | Why not |
|---|---|
| Certificate chains or capability tokens carried in each entry | Each level adds about 130 bytes and a signature check to every entry, and revocation still needs an ordered list. |
| Grants in the registry, used in other shards | Shards have no common order, so "revoked before this entry" would have no single answer. The price of per-shard grants is that a country-wide revocation is one entry per shard. |
| Retroactive revocation | It changes verdicts that views have applied and receipts that writers hold. `audit --grant` lists what a stolen key wrote instead. |
| A policy language | Narrowing must be decidable in a few lines by a second implementation. Permission bits, type prefixes, an expiry and a depth are. |

These were ruled out on paper. The figures below are from one core of a loaded AMD EPYC.

## No walk per entry

Revocation marks all descendants at once, and a child cannot expire after its parent. So one map lookup decides an entry: `Check` took
55 ns at delegation depth 1 and 65 ns at depth 8. A property test compares this with a model that does walk the chain.

## Bounded state

A checkpoint records dead grants once and then prunes them. Pruning at the revocation would be simpler, but then no checkpoint might hold a
short-lived grant, and its entries would have no proof. With 20,000 grants the state has 1.3 MB; a checkpoint takes 33 to 40 ms and a
restore 24 ms.

## Showing that a grant was live

Signatures show that a grant was issued. They cannot show that it was *not* revoked or rotated, which is a claim about all other entries.

| Option | Size |
|---|---|
| All records from the grant to the entry | Linear in the log. |
| The whole verifier state at a checkpoint | 1.3 MB at 20,000 grants. |
| The last checkpoint before the entry, and the records since | Up to a million records. |
| A Merkle tree over the grants in the first checkpoint *after* the entry (chosen) | 15 hashes per level of delegation at 20,000 grants. |

A leaf has the position of the grant's revocation and of each rotation, so a later checkpoint answers for any earlier position. The cost is
that `prove` needs a checkpoint after the entry; it asks for one, and replicas allow readers one a second. In a small log, a proof has 5 KB
at depth 1 and 13 KB at depth 8.

## Forged checkpoints

A compromised majority can sign a checkpoint whose state has an invented grant. Whoever verified the log before it rejects it, but a view that
starts there cannot know. So such a view trusts a snapshot only from attesters that it traces to the genesis with `TraceAuthority`, which replays
the signed grant and rotation entries into an empty state, and uses the checkpoint only as a hint for which entries to fetch.

The trace cannot see an omitted revocation. A compromised majority that also holds two revoked attester keys can still mislead a starting view.
An audit from the genesis finds the forged checkpoint.

## Smaller decisions

- A dead *target* of `revoke` or `rotate` gives `invalid_target`, not `grant_revoked`. Writers take the latter as proof that their own grant ended.
- An empty `events` entry needs no permission, so a writer can fill the sequence number of a refused entry.
- A root rotation needs only the old threshold. Requiring the new keys to sign too would catch a mistyped key, but doubles the offline ceremony.
- A holder can rotate its own key, and each rotation stays in the state, so a grant allows 4,096.
