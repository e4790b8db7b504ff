# Every copy of content, and every unchecked file

`compact` exited with 0 while erased content remained in three places: a write-ahead log that had been moved aside, a
snapshot whose progress file had one flipped bit, and the outgoing replica of an unfinished move. The tests had searched
only healthy nodes. So we listed every call that creates a file, and every cache of records or rows.

## What can hold content

| Copy | What removes erased content | Gap found |
|---|---|---|
| `.records`, also of a backfill or salvage | Compaction. A damaged slot fails it until it is repaired. | |
| `rewrite.*`, `journal` | Deleted after use and at each start | |
| `wal/`, with spare and recycled files | The wipe, by `compact` and by age | |
| A damaged log that a shard still needs | It stays the open log. The wipe rewrites each replica's unapplied entries and deletes the damaged files. | It was moved aside and never wiped. |
| `wal.discarded/` of the first release | Deleted once the node is ready. Until then `compact` fails and `status` names it. | Ignored |
| Snapshot chunks and their temporary files | Stubbed by compaction and on upload; deleted at start | A flipped key hash hid a row. Rows of a lost history matched no new tombstone. |
| Outgoing replica, set still open | It is a learner, so it compacts like any other. | It left the Raft group as soon as its successor voted, which can be hours before the backfill ends. |
| Former replica | Deleted when its successors hold the history. `compact` waits for that. | `compact` did not ask it. |
| Replica that a recovery left ahead | Nothing; `compact` fails and names it. | It had "reached" the position, on another history. |
| Cached pages, written chunks, stored Raft entries (memory) | Dropped by compaction, or after 1 to 20 s | |
| A relay's pages; a view's rows and chunk cache | That process, at the tombstone. Its key filters come from verified chunks. | |
| Backup | The next `backup` | |
| Outbox | Its writer, once the entry is saved | |
| Exports, proofs, receipts | Out of reach | |

## What had no checksum

| File | Effect of a flipped bit | Now |
|---|---|---|
| `erased_through` | Tombstones were skipped. | `erasure_point.json`, with a checksum and the chain hash. If either is wrong, every tombstone is applied again. |
| A chunk's key hashes, read alone | The row stayed. | The chunk is hashed once by each process, and the key hashes are compared with that afterwards. A damaged chunk is deleted. |
| Witness state | A false report of a fork | Checksum |
| Audit progress | Changed counts or grants | Checksum |
| `.signers` | Covered by each slot's checksum | |
| Heads, genesis, certificates, manifests | Signed or named by their hash | |
| `backup.json`, trust and configuration files | A mismatch with the registry, which is an error | |

`fsck` now reads the snapshots too.

## Options

- **Erasing inside a log that was moved aside.** A draft searched the raw bytes for signed entries, zeroed the covered
  bodies and recomputed the batch checksums: about 350 lines, and an erased entry no longer verified. Keeping the damaged
  log open needs none of it.
- **Deleting the outgoing replica at the deadline** could delete the last copy of a range. **Fetching only tombstones**
  would leave stubs that cite positions beyond the replica's log. The learner costs one more copy of new entries
  during a move.
- **Hashing every chunk at every compaction** would read all snapshots every few minutes; a chunk's key hashes are 16 bytes a row.

## Revocation on a full disk

The reserve refused every entry, and only the leader's disk counted, so a leader with space filled both followers'
reserves. Events now stop when the leader or a majority is below it. Revocations, rotations and tombstones are never
refused, and grants only below 16 MiB, since one holder can issue any number. Apply no longer waits for a full disk while
its 64 MiB buffer has room. The second ballast is deleted when a write fails, not when space is low, because whatever
filled the disk would take it first.
