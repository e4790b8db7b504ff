# The last copy of a receipt

## Problem

Raft kept every receipt under random faults, but three mistakes of an operator lost some:

| Mistake | Cause |
|---|---|
| Replace each disk in turn, with `status --wait` between | A replica counted as healthy once it voted, while it still copied its history. |
| Start two nodes on each other's volume, swap back, run `recover` | Any mismatch with the restart marker discarded the WAL, and `recover` never read a discarded one. |
| Keep the marker on the data volume, and restore an image of it | The marker was believed wherever it was stored. |

`test/runbook_mistakes_test.go` repeats these and their variants on real processes. Each of its tests fails on commit 85b67b10b040.

## A log that has lost writes

| Option | Result |
|---|---|
| Move it aside and start empty, as before | `recover` continued from the lagging node: 100 of 100 receipts lost, both after a start on an unmounted volume and after one flipped bit in two logs. |
| Keep every discarded log, and let `recover` search them | Not built. It needs a second replay path and a second way to erase content, and a rule for when each log may go. |
| Treat a loss as a reboot | Not built. It is safe for a minority, but a majority of old images would confirm each other although their markers prove the loss. |
| Keep the log in place, and mark its replicas | Chosen. 100 of 100 receipts survive both cases. The append path gains one store to the marker for each sync. |

The WAL replays every intact batch. A *loss record* follows them before the marker is replaced, and each replica then carries
`hasLostWrites` in its own records. Such a replica is never confirmed, and its answers confirm nobody. It reports its log to
`recover` like any other, and gives it up only for a leader whose log is as recent.

Replay applies a record only if the term and index of its predecessor match the log so far. By Raft's log matching property the
result is a log that the replica once held, whichever records are missing. The commit index of a skipped record must be
skipped too: the missing record may have replaced the entries that it covers. So damage to another shard's records, or to entries
that the segments hold, loses nothing. The simulation keeps rolled-back logs, and also deletes random ranges of records;
its three random tests pass 3,000 seeds each.

## The marker and the owner

A marker with only a token cannot tell "the log is older" from "the log went on elsewhere". A first idea was to search the
log for the token, but the wipe removes that batch within seconds of a start. The marker now also has the log's ID and the
batch's number. One that precedes the log counts as missing.

A marker confirms a disk only from a tmpfs or ramfs that is not the data's file system. Refusing other directories would
stop nodes that run today, and such a marker can still prove a loss.

`owner.json` is read before any file is opened for writing. It has a checksum, so that damage to it does not stop a node. The
Raft ID in every WAL record names its node too, which covers older directories and a WAL that was moved alone.

## What deletes state

| Step | Established first | Changed here |
|---|---|---|
| The WAL cuts a torn tail at start | The records are this node's. No intact batch follows. A synced tail shows as a loss, by the marker or the peers. | Owner check |
| The WAL is damaged or behind its marker | Nothing is discarded. | Was a rename, which deleted the previous discarded log |
| The WAL drops or wipes files | Every replica has stored the entries or written them again. | |
| `wal.discarded/` of an earlier release is deleted | Every replica of the node is ready. | Ready includes the history |
| A replica gives up its Raft log | A leader's log is as recent, its removal is committed, or `recover` began a later generation. Or nothing links the log to the segments. | First clause |
| Raft replaces a log's suffix | A leader of a later term conflicts with it, so it is not committed. | |
| Storage cuts segments at start | The WAL releases entries only after the sync that the state file records. | |
| Storage is salvaged while the node runs | The other voters are a live majority, and a peer holds an intact history through its position. | Second clause |
| Storage is salvaged at start | It does not open. The intact prefix stays. | |
| A replica skips to a checkpoint | The chain leads from there to the leader's hash. No backfill is running, so all its records stay. | A second skip deleted those since the first |
| Compaction removes content | An applied, authorized tombstone covers it. | |
| A replaced replica is deleted | Every successor, or a majority once erasure is due, holds all its positions without known damage and counts no vote of it. | Damage |
| `node remove`, after which the disk is destroyed | The node is in no open set, and a majority reports every range that it held. | Second clause |
| `recover` | An operator asked, no leader exists, a majority answered, and no answer has a more recent log. | Damaged logs answer |
| `restore` | The directory is this node's, and has no records of the shard. | Owner check |
| Indexes, the registry's copy, snapshots, view caches, the ballast | They can be computed or fetched again. | |
| An outbox deletes an event | Its append has a final outcome. | |
| `init`, `key generate`, `node add` | The country, key or data does not exist yet. | |
| `certificate renew --output` | The file is no key and no CA's certificate. | New |

## What says healthy or done

| Answer | Established first | Changed here |
|---|---|---|
| `status`, `--check`, `--wait` | Every shard has a leader, every replica votes, no node has a problem, and every position up to the highest reported has all its copies. | Last clause |
| `/readyz`, `ready` in `node list` | Each replica of the node serves, knows a leader, and holds its history from the genesis without known damage. | Last clause |
| `/livez` | The process and its disk make progress. | |
| `shard create`, the start of `dev` | Every replica votes and holds its history. | History |
| `shard move`, `node drain`, `node replace` | The new replica votes and holds the history and the snapshots; a majority of the new set signs. | |
| `compact` | Every replica has compacted through a confirmed head. | |
| `fsck` | The directory is this node's, and its checksums and chains verify. | Owner check |

The nodes' answers to one `status` are not simultaneous, so under load their positions always differ. A limit on the lag would hide a
replica that is stuck a few positions behind. `status` instead asks trailing replicas again, for up to a second, until they reach the position that it saw first.

`/readyz` ignores other nodes' copies. Otherwise one dead node would take all its peers out of a load balancer.

## Two copies of one node

A node moved to another host leaves a data directory and a marker that confirm each other. Started again beside a lagging
peer, that copy gave position 2 a second receipt (`TestCopyLeftOnAFormerHostIssuesNoSecondReceipt`). Only the peers can know.

| Option | Result |
|---|---|
| A new Raft ID on each new host | Not built. Clones share a machine ID, and moving two volumes would need `recover`. |
| Peers list the disk epochs that they have seen | Not built. A peer that joined after the move would take the old epoch for a new one. |
| A number that rises at each start of the process | Not built. The old copy would overtake the new one by restarting. |
| An *incarnation* that rises with each disk epoch | Chosen. It costs one round trip for each connection, and each peer one sync after a reboot. |

A new epoch is confirmed only by the answers of all required voters, and each records the incarnation before it reads a message.
So every voter refuses the old copy, which then starts an epoch above the recorded one and is unconfirmed. A node also refuses a second
process of a peer while it hears the first, and a lock beside the marker stops a second one on the same host.

## Damage to more than a minority

These cases need every intact copy of a receipt to be damaged or absent, so no promise covers them. What remains is used, or kept:

| Case | Now |
|---|---|
| Entries follow a gap in the WAL, or the store below them is lost | They are kept as *fragments* in each rewrite until the replica has an intact log. Answers carry the entries that follow a damaged or recovering replica's last one. A log is only extended, at a matching term and index, so it stays the prefix of a leader's. |
| A store does not open at start | `recover` refuses that node, and its replica joins no leader below the set-aside records. |
| Replicas lack different ranges | A backfill's prefix is served to peers. |

Treating set-aside records as a restored backup was rejected. They have no Raft index and would rank by position, above an intact log
whose last entries are not applied yet, so damage to one node could lose a receipt.

## Still open

- Entries after a gap that no answering node fills go once the operator has run `recover`.
- Set-aside records are replaced if a shard that was recovered without them grows past them. During a backfill, a salvage keeps only the part from the genesis on.
- A clone of a machine's memory has the same incarnation and process ID.
- `trust_disk_after_reboot` gives up the check that its name says.
