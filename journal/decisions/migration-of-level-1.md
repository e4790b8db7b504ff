# Migrate feature level 1 once

## Problem

Nodes, views and clients interpreted data of level 1 at each read. For authority, that meant a comparison of every revocation with
the other shards' histories, a suspension of the copies that it had missed, an exchange of those suspensions between nodes, and a
second search in `revoke`. A review traced 21 of 91 known issues to a level or an earlier release. Each fix of the suspension had
left another window: a restart, a new port, an unreachable shard. [Aliases](aliases-of-unlisted-spellings.md) covers the keys.

## Decision

`upgrade migrate` ends every flattened copy, and nodes serve an unmigrated shard only to its operators.

### The marker

| Option | Result |
|---|---|
| A new entry kind or registry change | Nodes of 8709d7a4 refuse it, and the command must run against them. |
| An event of a reserved type | No state keeps it, so each reader would search history. It can be erased, and its grant is pruned. |
| A grant with a reserved subject | A checkpoint prunes it once its operator is revoked. |
| Only a registry entry, with each shard's position | A shard that is restored from an earlier backup would pass once it had grown again, unless each reader also compared epochs. |
| **A `revoke_key` of a constant key, and a registry entry that names its signer** | Chosen. The state keeps it for good and ports inherit it. A revocation records no permission, so the registry entry proves `configure`. |

The registry entry puts and removes a witness, the only pair of old changes that carries a key and leaves no effect.

### Replacing a copy

| Option | Result |
|---|---|
| Grant to the holder, then revoke the copy | A broker's revocation between the read and the grant ends the copy, and the new grant survives. After an interruption, no repeat can tell that grant from a deliberate one. |
| Revoke the copy, then grant in the same stream | No revival, but the holder's appends fail in between, and an interruption loses the grant. |
| Rebuild the broker's grant above the copies | It keeps the broker's revocation effective, but gives that broker authority in a shard where it may have none, and needs its present key from another shard. Not built. |
| **Grant to a staging key that the operator derives from the copy's position, rotate, then revoke the copy** | Chosen. The log links the two grants, so a repeat withdraws a replacement whose original ended first. The staging key also signs the replacements of the copy's descendants, which the first design overlooked. |

The planner is one pure function of the log. A seeded test interleaves its entries with revocations, rotations, new children, checkpoints,
interruptions and a duplicate run. Removing the rule on the activation's position, on missed grants or on rotations failed 5, 32 and 21 of
its 150 seeds. Removing the rule on how the original ended failed none, so the model now requires that a broker's revocation during an
interrupted run ends the replacement.

The first two releases' `revoke` left a broker's copies live, and later ones asked the operator to repeat it. Adopting such a copy would have made that
permanent, so the command ends a copy whose broker was revoked after the copy and holds no grant in the country. A copy whose revocation may be a thief's
also ends: `status` already told the operator to end it, and a grant is easier to repeat than a leak to undo.

### Writers of level 1

A replica checks keys before it forwards an entry, and the leader does not check again. Raising the level on every node therefore leaves entries in flight.
The command appends an empty entry through each replica that enforces the new level, and reads the log only afterwards.

### The gate

A new node cannot migrate by itself, since the entries need the operator's key. So it opens stopped data, and lets only the root's grants with `configure` through;
no such grant is a copy or below one. It refuses to start only if a node of an earlier release answers, because a rolling upgrade would otherwise stop
the writers. That check reads the stored registry without opening the storage, and uses the network only if that copy is unmigrated.

Nodes admit by level 4 whatever the registry says. An operator can thus repeat a lost revocation before the migration, and every recovery records an epoch.

## Kept

- The backfill, which tells the command which grants are copies, and gives rotated grants their former keys.
- `shard copy-grants`, for a country without its own shard, and for brokers that grant again before the migration.
- The check of `revoke` and `rotate` for copies of a rotated grant. It also names a replacement whose original was rotated from the revoked key, which that key no longer controls.
- `recover`'s refusal of nodes below level 4, and `has_never_delegated`, without which `revoke` of 8709d7a4 needs `read` during a rolling upgrade.
