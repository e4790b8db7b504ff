# Segment format

## Problem

A shard takes up to 400,000 records a second, grows to billions, and must still open at once, return
one record or one proof quickly, and erase single records. A node has 200 shards, most of them idle.

## Options

| Layout | Why not |
|---|---|
| Checksummed 32 KiB blocks, segments cut by size | Needs a block directory in memory or a scan of the open segment at start, and a list of segments that grows with history. One erasure rewrites a block. Replicas cut at different positions. |
| One file with its table in a sparse prefix | One fsync fewer, but every idle shard appears as 2.6 MB to any tool that copies or sums files. |
| A chain hash for every 16th record only | Saves 30 bytes a record, but a tile then needs 256 whole records, up to 256 MiB. |
| **65,536 positions a segment, in a records file and a table of fixed rows** | Chosen. |

Only the last was built. A position names its file and row, so storage keeps nothing per segment in
memory and lists no directory. Readers open a file for each read, which removes the handle cache and
its invalidation; an idle shard holds no descriptor and no goroutine. The cost is that segment size
follows entry size: a rewrite of 65,536 entries of 1 MiB would need 64 GiB of temporary space.

**Backfill** was going to prepend segments, which needs a split segment, joined indexes and partial
tiles. Instead it builds a second log from position 1 through the ordinary append path, copies the
newer log onto its end and switches. That writes the records of the backfill's duration twice. Reusing
a stale replica's segments, and restoring a backup, turned out to be the same operation.

## Writing

Figures are from an otherwise idle machine with 32 AMD EPYC vCPUs, unless marked.
`go test ./internal/storage -run - -bench WriteModes -benchtime 3000x`, 1 MiB writes, one run:

| Mode | MB/s | CPU per KiB |
|---|---|---|
| Growing the page cache | 1,025 | 0.88 µs |
| Dropping pages 16 MiB behind | 1,651 | 0.58 µs |
| `O_DIRECT` | 1,941 | 0.13 µs |

The first version dropped pages (up to `cf43402`). Direct I/O needs aligned writes, and rewriting a
partial last page would race with readers and with erasure in place. Since a slot may end in zeros, a
chunk of 256 KiB or more is simply padded to a page boundary (2.7 bytes a record); smaller ones use the
page cache. The last 8 MiB stay in memory for tailing readers. `cf43402` against `3bc92f5`, three
alternating runs each:

| | Page cache | Direct |
|---|---|---|
| `-bench Append -benchtime 4000000x`, CPU per record | 1.74, 1.91, 2.09 µs | 1.55, 1.62, 1.70 µs |
| `chainlog bench --rate 0 --connections 12 --views 0 --payload-bytes 512 --server-cpus 0-11`, acks/s | 100,855, 102,046, 105,247 | 104,248, 108,121, 112,136 |

[disk.md](../measurements/disk.md) has the later work on writing, and writing once.

## Results

`-bench Append -benchtime 5000000x`, 700-byte payloads, 2,000 writers, index and Merkle nodes included:
897,000 and 921,000 records/s at 1.77 and 1.70 µs of CPU.

Bytes per event beyond the body: 122 in the entry (96 are its key and signature), 54 in the row and
frame, 3 of padding, and 26 to 28 in the index directory at 10 events a key, or 39 with unique keys.
That is 205 to 218, above the goal of 200. About 6 of those are Pebble's recycled log files.

`-bench Lookups -records N -payload-bytes 21`, random positions, so records come from the disk:

| | 5 million | 50 million |
|---|---|---|
| Close and open | 8 ms | 22 ms |
| Go heap (Pebble's cache adds up to 32 MiB) | 1.9 MB | 3.1 MB |
| One record | 0.12 ms | 0.15 ms |
| A key's positions | 0.25 ms | 0.30 ms |
| A sequence number | 0.19 ms | 0.20 ms |
| An inclusion proof | 0.50 ms | 0.68 ms |

`-bench IdleShards`: 5.6 kB of heap and 14 kB of files for each shard, and no goroutine.

## Public keys once in a segment

To get below 200 bytes, one of the two 32-byte fields had to go. Trimming timestamps, offsets and index terms added up to
about 19 bytes by calculation, which leaves unique keys at the limit. Without the chain hash, a tile reads and hashes 256
records. The public key repeats, so each segment got a third file with its keys, and a slot holds a number.

| `-bench Append -benchtime 3000000x`, 2,000 signers | Segments | Index | Total |
|---|---|---|---|
| Before, 10 events a key / `-events-per-key 1` | 178.7 | 28.8 / 39.6 | 207 / 218 |
| After | 149.8 | 29.0 / 38.3 | 179 / 188 |

Tiles and proofs read only the table, which is unchanged. A record costs one more read and one more copy. A segment in which
no key repeats takes 2 bytes a record more than before. The first lookup table, a map with 32-byte keys, took 0.3 µs a record;
one with the first 4 bytes takes about 0.07 µs in a node's profile. One damaged key damages all its records in the segment,
so repair joins such ranges into one rewrite.

## What failed

- The segment writer also added Merkle nodes, a bounded number in each round, and fell behind. The
  first proof after 50 million records took 22 s. The nodes now have their own goroutine. It can still
  trail an appender above about a million records a second, and a proof then waits for it.
- A failed fsync at first stopped only the log that met it. Injecting a failure into every fsync
  showed paths (checkpoint states, a backfill's log) after which the shard carried on. It now stops the store.
