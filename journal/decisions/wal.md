# The write-ahead log

## Problem

A receipt waits for a sync on a majority, so the log sets the floor of append latency. A node has up
to hundreds of shards, most of them quiet, and a busy node writes hundreds of MB/s. The log must also
tell a torn tail from corruption, notice a restored disk, and forget erased content.

## Design

- **One writer, one sync at a time.** The next batch collects while the previous one syncs. No timer.
- **Batches are padded to 4 KiB.** A lone record wastes up to a block, but no write touches a sector
  that holds synced data.
- **Records that need no sync stay in memory** until the next sync, or until they reach 1 MiB. Every
  write is therefore synced before the next starts, and a batch's own position is the last synced
  offset: damage is corruption exactly if a later batch header exists.
- **Open rewrites the last batch.** After a failed sync the kernel can serve data that it will never
  write, and a second sync reports success.
- **The marker holds a random token of the last batch, not a sequence number.** With a number, a
  restored log that receives "not current" records can grow past the old marker, crash, and look
  current. So can a longer image from another history. A token matches neither.
- **Files are written with zeros in the background and recycled.** They start at 1 MiB and grow to
  five seconds of writes, at most 64 MiB. A quiet node preallocates 2 MiB.
- **Drop and Erase are separate.** Zeroing every recycled file would double the bytes written at full
  load. Erase instead removes the recycled spares and truncates what the live files still hold.

## Measurements

`go test -run '^$' -bench Append -benchtime 1s ./internal/wal`: one record for each sync, on ext4 on a
virtual disk, AMD EPYC, with other work on the machine. Median of three alternating runs, worst in
parentheses. CPU is the whole process's, including the benchmark's own wake-ups. "Growing" never drops
a file; "steady" keeps about 128 MiB. The rows without zeros are a build whose spare files are empty.

| Record | Log | I/O | MB/s | p50, µs | p99, µs | CPU a sync, µs |
|---|---|---|---|---|---|---|
| 800 B | growing | direct | 3.6 | 199 (225) | 568 (612) | 144 |
| | | page cache | 3.6 | 203 (215) | 476 (499) | 149 |
| | | direct, no zeros | 2.2 | 336 (352) | 592 (667) | 230 |
| 32 KiB | growing | direct | 121 | 226 (227) | 807 (4,473) | 170 |
| | | page cache | 126 | 225 (228) | 469 (5,593) | 178 |
| | | direct, no zeros | 99 | 314 (356) | 664 (681) | 212 |
| 32 KiB | steady | direct | 121 | 233 (249) | 773 (1,140) | 167 |
| | | page cache | 137 | 204 (252) | 456 (596) | 172 |
| 1 MiB | growing | direct | 802 (535) | 1,243 | 2,255 (3,206) | 1,040 |
| | | page cache | 404 (371) | 962 | 17,443 (19,657) | 4,578 |
| | | direct, no zeros | 829 (824) | 1,200 | 2,114 (2,150) | 755 |
| 1 MiB | steady | direct | 917 (781) | 1,013 | 2,294 (3,469) | 778 |
| | | page cache | 969 (794) | 901 | 4,292 (5,696) | 862 |

## Choice

Direct I/O. The page cache is as fast for small batches, and its p99 there is about 0.1 to 0.3 ms
better. But when the log grows under heavy load, it halves throughput, takes four times the CPU and
has a p99 of 17 ms, and it fills memory with data that is never read.

Writing zeros first saves about 0.1 ms of a small sync. The guess that it also helps large batches was
wrong: at 1 MiB it gains nothing and costs CPU until files start to be recycled.

[disk.md](../measurements/disk.md) has the later changes: zeros only in small files, a huge page, and compression.

## Checks

The crash test fails a modelled disk at a random operation, then cuts power (any subset of unsynced
sectors and directory changes survives) or restarts only the process. It catches builds without the
batch sync, without either directory sync, and without the rewrite at Open. Every single-bit flip of a
header or record is reported as corruption, or in the last batch by the marker. The fuzz target ran
929,000 damaged logs without a silent loss.
