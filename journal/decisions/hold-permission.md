# The permission `hold`

## Problem

An independent model-run evaluation of 8709d7a4 released an inspector's hold with the documented broker grant, and lifted another with a carrier's `released`.
Type prefixes can only allow, so "everything but holds" could not be granted. Grants only narrow and a level is no part of a verdict, so existing countries need an entry that says when the rule starts and who keeps the right.

## Decision

One root-signed `hold_rule` entry in each shard, or change 18 in a genesis. `internal/authority/hold_rule.go` has the rule and its invariants, and `docs/format.md` the bytes.

| Question | Choice | Rejected, and why |
|---|---|---|
| Where the state is | The rule's position in the root keys' leaf, and the permission in each named grant's leaf | A fact in section 3: a proof sees only leaves, so it could omit the rule, and an import could not check a grant that a named issuer gave `hold` |
| How a port gets it | As a signed record, in order with the grants | As above |
| A named grant has ended | It is ignored | A refusal: any revocation while the officials sign would void their signatures, and proofs and imports have only some grants anyway |
| A second entry | Refused | Each would be one more record in every proof. A forgotten key gets an ordinary grant. |
| The verdict's code | `type_not_allowed` | `permission_denied`: writers and outboxes take that for the whole key's, and the former for one entry's |
| A genesis with the rule | Its own change | "The creator has `hold`": an operator without it would create shards without the rule |
| Which grants `hold enforce` names | Those that the key has accepted | All of the key's: a broker could issue a grant to the inspector's key, and get `hold` as its issuer |

## Plain releases

`release` and `released` are accepted under any grant, so their effect needs a fact besides the type: `LacksHoldPermission`. A verdict has it.
A key's history has no verdicts, and the grant may be pruned, so `GrantCache` derives it from the grant's record and the rule's entry, only for an entry with such a type.

| Shard | Cost, once for each cache |
|---|---|
| The country began with the rule | None: the registry has the genesis |
| Upgraded | One search by kind, and the entry. While there is no rule, again for a later position. |
| A port of an upgraded shard | Also the positions of its `inherit` entries, and two of them |

The end of an import names the index of the rule for that last case. Without it, a `history` in a port would have read the whole import, which has a record for each of the country's grants.
Indexing the inherited record under kind 17 fails if an abandoned import had the rule and the complete one, after a recovery, has not.

Such an event is still a release in every other respect: it does not move a shipment for retention, and its erasure makes no holder unknown. Those rules depend only on types, and stay so.

A Writer whose key has several grants signs a plain release under one with the permission. One that fetched its grants before the rule learns of it at its first refused hold,
so until then a plain release can go under the other grant. The hold then stays, which is the safe side.

## `hold place` and `hold release`

A hold in one port was invisible in the next. Every port that opened after its country's shard already includes that shard, with its events after the split, so `hold place` appends there.
One append then covers any number of ports, later ones too. An append to each port would have missed those, and needed as many releases.
The price is that an inspector needs its grant in the country's shard. `hold release` asks the views where the hold is open, so it also finds one that was appended to a port.

Whole commands on a `dev` cluster with three shared cores, median of five, in ms:

| Ports | `append` | `hold place` | `get 'nl/*'` | `hold release` |
|---|---|---|---|---|
| 1 | 37 | 50 | 69 | 93 |
| 20 | 48 | 53 | 217 | 254 |

## Checks

`TestHoldRuleMatchesAModel` runs 24 seeds of grants, revocations, rotations, checkpoints, rules and a port's opening against a model, restarts at each checkpoint, and proves each event.
A wrong guess: bit 64 of the permissions' byte looked free, but a frozen vector has it as malformed. Hence the [long form](feature-level-5.md#permissions-and-parties).

Two faults showed only in the full suite. `slices.ContainsFunc` copied each event while the Writer's signer derived its hashes, a data race that the campaigns found under the race detector.
And change 18 is one more change in the registry's genesis, so `init` takes one shard fewer.

Fourteen reproductions of earlier bugs append a hold type under a delegated grant. Under the rule they would fail, or pass because of the missing permission. Their copies give those grants `hold`, change nothing else, and pass.
[A review](../reviews/hold-permission.md) found two more.
