# Converging revocations

## Problem

A `revoke` entry names one grant in one shard. A port without a majority during `revoke 'nl/*'` kept the stolen key for good, while `status --check` passed.
And once a checkpoint had pruned the grant, nothing remembered the key, so a broker's repeated enrollment revived it.

## Decision

One `revoke_key` entry is valid in every shard of the country. Each node pools those of its replicas, polls every other node's pool, and submits what a replica
lacks. [Formats](../../docs/reference/format.md#revoked-keys) has the verdicts. A shard that lacks nothing pays two atomic loads and one pass over the kinds of each batch.

| Question | Chosen | Rejected |
|---|---|---|
| Who may have signed a forwarded revocation? | A key that is current in the receiving shard. If it was rotated there first, `status` reports `revocation_missing`, and its successor signs again. | Also former keys, with a receipt from a shard in which the signer was current. Any broker can make a retired operator key current by granting it something, after which it could end every grant. And a verdict cannot check a receipt, because a shard does not know the replica sets. |
| Which rotated grants end? | Those whose present key the revoked key may have chosen. | All that ever held it. After the operator had rescued a broker by rotation, revoking the stolen key would end that broker and its scanners. The command still names such a grant. |
| Where are former keys kept? | In the state, from a `track_keys` entry on. | Always: that changes the hash of stored checkpoints. As a claim of the forwarding node: one node could then revoke grants. In a new kind of rotation: every reader and program would have to change. |
| How is a key reinstated? | By its own entry, which needs the revocation in that shard. A late copy is then a duplicate. | A grant that names the digest. Each reader of grants would need a second kind, and each renewal the flag. |
| What is an issuer's renewal? | A grant with its key, or with its path of subjects. | A set of keys that follows rotations. A stranger could add the operator's key by rotating to it. |
| Does the registry take them? | Only those that end or follow one of its grants, or are reinstated there. | All. It is public, and every client and proof carries it. |

The replica that admits an entry puts the missing revocations before it, and the leader submits them by itself. A follower's entry can therefore precede a revocation that only the leader's node knows, by one poll.

## Grants from before the upgrade

The state lacked earlier rotations and the originals of flattened copies, so a forwarded revocation missed both. Each leader now derives them from the history and appends
[`backfill`](../../docs/reference/format.md#backfill) entries. `status` reports `backfill_pending` until then, and `upgrade finalize` waits.

| Question | Chosen | Rejected |
|---|---|---|
| Which entry? | A new kind, which clients cannot submit. | Fields in `track_keys`: stored ones have none, and clients can submit it. |
| Who derives it? | The leader, which retries by itself. | `upgrade finalize`. An interrupted command, or a restore from an older backup, would leave the gap. |
| What if the revocation comes first? | The backfill ends what it missed. | Delaying revocations, so that one shard waits for another. |
| Is it proved? | No, as with inherited facts. A faulty leader can omit a key, or link a grant to a key that the grant's own ancestor revokes. It adds no authority. | Embedded records. They cannot show that a list is complete, or that a grant is a copy. |

No release recorded that a grant is a copy, so `internal/keyhistory` matches holder, subject and expiry. A copy keeps 32 issuer keys, the latest first. It stays the operator's child:
a broker's own `revoke` cannot end it. `revoke` still applies the same match itself, for level 1 and for the cases that the next section leaves open.

## Rotations in another shard

A copy's issuer keys are fixed at the backfill, so its shard could not link it to a key that the broker got elsewhere afterwards. A `revoke_key` now lists the former keys
that a majority of one shard reports. The ancestor check is unchanged, so a false list ends only grants that its signer could revoke by position.

| Question | Chosen | Rejected |
|---|---|---|
| Whose rotations does an entry list? | Those of the shard to which it is submitted. One command can thus sign several entries, and the nodes pass on each. | The union of all shards: signing would wait for the shard that is down. |
| Who states them? | The signer. | The forwarding node, which could then revoke grants. |
| Which keys of a sub-broker? | Those that signed their own rotation. | All. A broker could grant a rival's key, rotate that grant to a key that gets revoked, and so end the rival's copies. |
| Who may list any? | The root keys and operators. | Brokers too. They have no copy below them, and each charge would need 2 KiB more. |

The list is incomplete if the only shard with the rotation is down while `revoke` runs, or has pruned the grant; a broker rotated its sub-broker; the key is beyond the 32 issuer keys or the 64 former keys.
A `revoke` that reaches every shard ends those copies from the history.
Otherwise each replica with live copies finds them in the other shards' histories, and reports them. No node ends them, since one node could then revoke grants.

## Shards that cannot accept a revocation

A shard accepts a revocation only from a key that is current there. A new shard, or one that missed a rotation, may never be able to.

| Question | Chosen | Rejected |
|---|---|---|
| How does it know the revocation's scope? | Nodes pass on the subject paths that a saving shard recorded. | A list in the signed entry: a new format, which stored revocations lack. |
| What does it do? | It refuses new grants, and reports live ones. | Refusing entries under live grants. A stolen key that was replaced in this shard could then stop them from another. |
| Does a former key of an issuer bar? | No, it is only reported. | Any broker can make a retired operator key a valid signer, which could then bar every key. |
| How is it reinstated? | By a substitute for that one shard, whose revoked key is its digest. | A substitute that revokes the same key: it ended live grants. Any reinstated revocation of the key: shards have no common order, so an old one hid a new one. A verdict that reinstates an unknown digest: the replay of stored logs would change. |
| Do nodes pass on reinstatements? | No. | One for `nl/rtm` would lift the bar elsewhere, and a shard that was down would keep the old grant. |

A faulty node can invent paths, and so cause refusals and reports, but it ends no grant and adds no authority.

## Room for revoked keys

One broker could fill the shared 48 MiB for good. Each revocation and reinstatement is now charged to the subject path of the operator's grant above its signer, which a broker cannot
change. An account is admitted while it has fewer charges than remain of 131,072. One broker thus stops at 65,536, where it had about 184,000, and exhausting the room takes 18 accounts.

| Rejected | Why |
|---|---|
| A share for each key or signer path | A broker creates both freely. |
| An equal share for each account | An operator may have 100,000 direct children. |
| Charging from the first revocation | That changes the hash of stored checkpoints. It starts at the final backfill. |
| Refusing a forwarded revocation beyond its account's limit | It ends a live grant. The excess counts against no other account instead. |

A node's pool of 128 MiB has no accounts. A broker that races different revocations into many shards could still fill it, which `status` reports.

## Type prefixes

They are refused where they would restrict nothing, and beside `erase`. A tombstone names no type, and a reader needs whole entries to verify the chain, so neither can enforce them.
`append,read` with types stays valid, because a limited broker needs `read` to revoke by key; `grants` labels them as a limit on appending.

## Changed tests

| Test | Change |
|---|---|
| `TestRevokeAndRotateNameAGrantThatWasRotatedAway` | Runs at level 1. `TestRevocationReachesAShardWhoseOnlyNodeWasDown` requires that level 2 ends the grant. |
| `TestSubmitNamesAShardThatWasCreatedWhileTheRootKeysSigned` | The revocation must now end the key in the new shard. |
| `TestRotateAndRevokeCoverEveryGrantOfAKey` | One entry ends both grants, and a repeat adds none. |
| `TestCopyIssuesNoGrantToAKeyThatWasRevokedSinceItsSelection` | Passes. A new expected failure covers a replaced key. |
| `TestRevocationFollowsInheritedRotationsFromBeforeTheUpgrade` | The revocation must end the grant that it used to name. |
| Those that grant a revoked key again | Pass `--reinstate`. |
