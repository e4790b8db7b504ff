# Noticing a shard that is gone

## Problem

After the restore of a backup that predates a shard, every check passed, because each iterated over what was present: the
registry's shards, or a backup's directories. A running view kept answering from the lost chain, even after a new shard took
its name. A shard that the registry listed but no node had restored resumed empty, although `recover` was given its head.

## Choice

Each check now also iterates over the evidence of what should exist.

| Check | Evidence |
|---|---|
| `recover`, `audit` | Every `--head`: its shard must exist under that ID, and reach it, even if the shard already runs |
| A starting view | Every head in its cache whose shard it should hold |
| A running consumer | Its own copy of the registry |
| `fsck --backup` | The head files, and a list of the copied shards in `backup.json` |

A consumer cannot stop because a replica answers `unknown_shard` or signs another origin: one faulty node could then stop
every view. Nor can it update its registry, whose copy is on the lost branch. So after such an answer it reads the registry
again from the pinned genesis, at most every 5 s, and stops only if majority-signed heads show a fork, or a rollback without
its shard. Consumers of surviving shards continue until the new registry outgrows their copy, and then stop with the fork.

Failing `fsck` for every registered shard that a backup lacks was rejected, since `backup nl/rtm` is a valid use. Those get a warning.

The opposite mistake is to take lag for loss. A view and an audit reported a tombstone or a kept head as missing on the word
of an unconfirmed head. Both now report `no_quorum` there.
