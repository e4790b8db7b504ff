# Converging revocations

## Problem

A `revoke` entry names one grant in one shard. A port without a majority during `revoke 'nl/*'` kept the stolen key for good, while `status --check` passed.
And once a checkpoint had pruned the grant, nothing remembered the key, so a broker's repeated enrollment revived it.

## Decision

One `revoke_key` entry is valid in every shard of the country. Each node pools those of its replicas, polls every other node's pool, and submits what a replica
lacks. [Formats](../../docs/format.md#revoked-keys) has the verdicts. A shard that lacks nothing pays two atomic loads and one pass over the kinds of each batch.

| Question | Chosen | Rejected |
|---|---|---|
| Who may have signed a forwarded revocation? | A key that is current in the receiving shard. If it was rotated there first, `status` reports `revocation_missing`, and its successor signs again. | Also former keys, with a receipt from a shard in which the signer was current. Any broker can make a retired operator key current by granting it something, after which it could end every grant. And a verdict cannot check a receipt, because a shard does not know the replica sets. |
| Which rotated grants end? | Those whose present key the revoked key may have chosen. | All that ever held it. After the operator had rescued a broker by rotation, revoking the stolen key would end that broker and its scanners. The command still names such a grant. |
| Where are former keys kept? | In the state, from a `track_keys` entry on. | Always: that changes the hash of stored checkpoints. As a claim of the forwarding node: one node could then revoke grants. In a new kind of rotation: every reader and program would have to change. |
| How is a key reinstated? | By its own entry, which needs the revocation in that shard. A late copy is then a duplicate. | A grant that names the digest. Each reader of grants would need a second kind, and each renewal the flag. |
| What is an issuer's renewal? | A grant with its key, or with its path of subjects. | A set of keys that follows rotations. A stranger could add the operator's key by rotating to it. |
| Does the registry take them? | Only those that concern its grants. | All. It is public, and every client and proof carries it. |

The replica that admits an entry puts the missing revocations before it, and the leader submits them by itself. A follower's entry can therefore precede a revocation that only the leader's node knows, by one poll.

## Grants from before the upgrade

The state lacks earlier rotations, so `revoke` names those grants and fails, as it did. Flattened copies have no recorded original. `revoke` matches an operator's
later grant by holder, subject and expiry, and ends it by position. That needs the port's majority, and the command fails without it.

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
| Those that grant a revoked key again | Pass `--reinstate`. |
