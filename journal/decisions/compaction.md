# Erasure and compaction

## How other logs remove content

From their specifications and source code; QLDB and Kafka from excerpts of documentation and reports.

| System | Method | What goes wrong |
|---|---|---|
| Keybase sigchains | A link can be served as its outer hashes alone. | The signature goes with the content, so whole link types must be exempt. |
| Matrix | Redaction keeps a fixed set of fields and a content hash. | An event whose content does not match counts as redacted, so withholding looks lawful. One room version redacted a field that authorization read. |
| Bamboo, Hypercore | A peer drops payloads locally. | Nothing records that it was agreed, so other copies remain. |
| Amazon QLDB | A transaction redacts one revision and keeps its hash. | Only superseded revisions qualify. |
| immudb | Truncates a prefix of the values. | No choice of what goes, and a missing value is taken for a truncated one. |
| Hyperledger Fabric | Only hashes of private data are chained. A purge hides it at commit and deletes it later. | Salting is the application's job. |
| Kafka | Keeps a key's last value, and expires tombstones. | A replica that misses a tombstone revives the data. |

chainlog hides first and deletes later, as Fabric does, and differs from the rest in four ways:

1. The writer signs a salted commitment, so a stub keeps its signature, and the erased salt keeps the
   payload from being guessed. No verdict reads an erasable field.
2. A stub cites a tombstone in the same chain, which consumers check, so erased and withheld differ.
3. Tombstones never expire. A replica that returns, a repaired segment and a restored backup all meet them.
4. Any event may be erased, because views reduce the row again from the remaining ones.

## In place or by rewriting

Erasing one event in 10,000 should write under 2% of the shard, and erasing half should free 80% of
those bytes. Neither method meets both. `go test ./internal/storage -run - -bench Compact -benchtime 1x`:
2 million records of 700 bytes (1.8 GB), 10 events a key, unthrottled, idle machine, one run each.
Bytes written count the journal and whole 4 KiB pages, as computed by the compactor.

| Keys erased | Method | Written, % of shard | Freed, % of erased | Time |
|---|---|---|---|---|
| 1 in 10,000 | in place | 0.08 | 0 | 0.11 s |
| | rewrite | 100 | 100 | 3.7 s |
| | **automatic** | **0.08** | 0 | 0.14 s |
| 1 in 100 | in place | 5.5 | 0 | 2.6 s |
| | rewrite | 99 | 100 | 3.5 s |
| | **automatic** | **5.5** | 0 | 2.7 s |
| 1 in 2 | in place | 104 | 0 | 7.9 s |
| | rewrite | 62 | 94 | 4.9 s |
| | **automatic** | 62 | **94** | 5.6 s |

(Rewriting also drops padding, so the benchmark prints 120 and 105 for the two rows shown as 100.)
A million keys, half of the shard, took 6.8 s and 147 MB of heap.

The automatic method counts a segment's wasted bytes in its header, and rewrites when they would pass
1/16. A rewrite therefore writes at most about 16 bytes for each byte erased, however slowly the
erasures arrive, and at most 6% of a shard is waste. Both fixed methods remain as
`storage.Options.EraseMethod`. Punching holes would free nothing, because a slot is smaller than a page.

One journal makes both atomic. It holds the new frames, or says that the rewritten files are complete,
and never the erased bytes.

## Details that were not obvious

- A stub can be longer than a short body. Such slots reserve the difference, or one small event would
  force a rewrite.
- Readers apply uncompacted tombstones from memory. A reader holds the file lock until it has done so,
  or compaction could forget a tombstone between the read of a body and the check.
- During a backfill, later tombstones arrive before earlier ones. A test found stubs that cited the
  later one, so compaction now also lowers a stub's citation.
- Repair does not trust the peer's state of erasure. It looks every event up in an index of tombstone
  targets, stubs what is covered, and refuses a stub that is not.
- A resent entry went through Raft before it was recognized, which wrote its erased content to every
  write-ahead log again. The leader now answers an applied sequence number without proposing it. If the
  entry's grant has been pruned, it is still proposed, and stays until the log's next wipe.

## Backups

Copying a node's files would need a consistent cut across the write-ahead log and storage, and old
copies would keep erased content. A backup is instead a store that a verifying consumer fills, so the
same compaction covers it. A run may not end before the last tombstone that one of its stubs cites, or
the backup would not verify on its own.
