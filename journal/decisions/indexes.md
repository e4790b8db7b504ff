# Indexes

## Problem

Each record needs a posting for its key hash and one for its sequence number. Key hashes are random, so
they are the worst case for an LSM tree, and the budget for the whole append is about 2 µs.

## Options

`go test ./internal/storage/index -run - -bench Layouts -benchtime 15000000x`, two postings a record,
sorted and synced every 32,768 records, on an idle machine with 32 AMD EPYC vCPUs:

| Layout | CPU per record | Wall time per record |
|---|---|---|
| One Pebble key per posting, in batches | 5.5 µs | 1.78 µs |
| One key per posting, in ingested tables | 1.9 µs | 0.89 µs |
| Runs of packed pages, 128 postings a key | 1.9 µs | 0.45 µs |

I expected packing to win clearly on CPU, and at this flush size it only ties with ingestion. (The
benchmark ends without waiting for Pebble's compactions, and a busy shard flushes runs four times as
large.) Packed runs were kept because they take half the wall time, and because a quiet shard's flush
is a few small keys, where ingestion would create a file for every shard at every sync.

A run covers a range of positions, and eight adjacent runs of a tier merge into one. A lookup seeks
once in each run, about 12 at 30 million records. Ranges give three things for free: results in
position order, queries that skip runs, and recovery that shortens a run instead of rebuilding it.
Unflushed postings are scanned in memory, so a lookup is complete from `Append` on.

Terms keep all 128 bits of the key hash. 64 would save 8 bytes, but a writer could then make two keys
collide, and every lookup would have to read records to filter them.

## Changes, each by itself

CPU per record of `-bench Append -benchtime 4000000x`, two runs each on a machine with a load average
near 40, which inflates every figure:

| Change | µs |
|---|---|
| First version | 3.55, 3.79 |
| Radix sort instead of `slices.SortFunc` | 3.38, 3.25 |
| Flush at 262,144 postings instead of 65,536 | 3.38, 3.23: no gain shown |
| Pebble's L0 threshold 16 instead of 4 | 2.92, 2.97; not reproduced with the index alone (1.35 against 1.33) |

Under similar load, 4 MiB tables, an 8 MiB memory table, three compactions and 1,000 open files
together took a key lookup at 50 million records from 4-8 ms to under 1 ms. They were not measured apart.

Not tried: ingesting the packed pages of large merges, which would avoid Pebble's own write
amplification of 2.5 to 3.4.

## Damage

- Pebble opens without an error after its manifest is truncated, and has then lost whole tables while
  its log still lists their runs. The test that damages every file got "no such sequence number" for a
  saved entry. Each page now names the key of the one before it, and each table ends with a marker
  page, so a missing page is noticed.
- Pebble treats a full disk in its log or manifest as fatal. Its file system is wrapped so that those
  writes wait, while callers get the error at once.
- Any damage deletes the whole database, which is simpler than repairing one shard's part. Each shard
  then indexes its segments again, and its lookups wait meanwhile.
