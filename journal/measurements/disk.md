# The disk at the maximum rate

## Problem

Three replicas on one virtual disk reached 153,000 to 195,000 events/s over 16 shards, with a third of their cores idle.
`/proc/diskstats` showed the disk busy 99% of the time with a queue of 13, at 5.1 kB an event where two copies on three
replicas need 4.1.

All figures are from a machine with 32 AMD EPYC vCPUs, virtio-blk with one queue, and ext4 with `discard` and no journal.
**Other work ran during all of them**, with 25 to 110 runnable processes, and the same binary gave 171,000 to 214,000
events/s. Bytes an event are stable; compare rates only within a row.

| Name | `chainlog bench --warmup 2s` flags; runs lasted 4 or 5 s |
|---|---|
| random | `--rate 0 --writers 16 --views 0 --shard-count 16 --payload-bytes 512 --server-cpus 0-11` |
| mixed | `--rate 0 --writers 16 --views 0 --shard-count 16` |
| 40k | `--rate 40000` |

## Roofline

Direct writes to three files at once, in MB/s, median of three:

| Blocks | Request | From 4 KiB pages | From a huge page |
|---|---|---|---|
| New | 256 KiB | 929 | 1,196 |
| New | 1 MiB | 828 | 1,236 |
| Written before | 256 KiB | 1,263 | 1,762 |
| Written before | 1 MiB | 1,196 | 2,008 |

The other probes ran once each:

- The device serves one request at a time: queue depths 1, 4 and 16 gave 982, 882 and 976 MB/s on new blocks. So several
  writes in flight, or a write during the previous sync, have nothing to gain, and were not built. It has no FUA for `O_DSYNC`.
- `fallocate` gains nothing (808 to 1,195 MB/s). The cost of a new block is the host's.
- 64 KiB and an `fdatasync` take 0.23 ms alone, 0.59 ms beside a writer of 256 KiB requests, and 1.17 ms beside 1 MiB ones.
- Appending to 48 files with a sync after each write gives 167, 443 and 873 MB/s for 16, 64 and 256 KiB.
- Deleting 64 MiB stops a concurrent sync for 17.8 ms. In steps of 8, 2 and 1 MiB the longest sync is 5.2, 2.8 and 1.3 ms.

One copy in recycled log files and one in new segment blocks therefore allow 765 MB/s of entries: about 380,000 events/s of
512 bytes on three replicas, or 290,000 of 700. Busy vCPUs lower that: under load the saturated disk took 950 to 1,300 MB/s.

`strace` of a random run gave, in MB/s: log 199, zeros for new log files 65, records 186, tables 11. Its window includes
the check after the load, so only the ratios count.

## Changes, each by itself

| Change | Without | With |
|---|---|---|
| Write from one huge page | random: 170,554/s, 872 MB/s | 240,260/s, 1,156 MB/s |
| No zeros in log files above 8 MiB | random: 240,260/s, 4.8 kB an event | 249,378/s, 4.4 kB |
| Segment writes of 256 KiB instead of 1 MiB | 40k: the log's write and sync has p99 5.2 ms | 4.5 ms; 6.1 ms before all three |
| Ask a busy replica to store before it rewrites its log | mixed: 205,404/s, 6.3 kB | 220,264/s, 5.6 kB |
| Public keys once in a segment ([segment-format.md](../decisions/segment-format.md)) | | 29 bytes fewer for each record |
| Compress text while congested | mixed: 200,000/s twice, 5.1 and 5.4 kB | 238,874 and 281,442/s, 4.2 and 3.9 kB |
| Free files in steps, and truncate no file on the log's writer | The probe: 17.8 ms | 2.8 ms. Not resolved in a node: the noise was larger. |

The build with compression also had cheaper load generators, so its rate is not the change's alone; its bytes are.
Small segment writes cost bandwidth on a saturated disk (5,100 requests a second instead of 2,800), so they are used only
while it is not congested. The first wipe of the log comes 10 s after a node starts, so its deletions fall into most runs.

**The loss against the baseline.** The baseline wrote segments through the page cache. Direct writes from the Go heap reach
the device as 256 ranges for each MiB, which is the left column above, and the disk was the limit. Removing that cost gave
41%, more than was lost. That the page cache's large folios spared the baseline this cost is an inference.

**Compression.** On mixed entries of 865 bytes, S2 leaves 600 in blocks (0.66 µs an entry) and 703 one by one (0.79 µs, and
0.17 µs to decode). I expected random payloads to be skipped almost free, but they took 0.5 to 0.6 µs, since each entry's
header matches and resets the encoder's stride. Hence a test of 16 samples for text comes first. Compressing always would save
a fifth of the disk space, but costs that time on an idle disk too, and hides all payloads from a search of the files.

Commit f3548d5 has it, and it was removed after runs on a quiet machine. There the same load was bound by CPU, not by the disk:
221,084 and 347,408 events/s without it, 216,041 and 216,827 with it, in alternating runs on a host whose speed drifted. With 20,000
connections it did harm. A wait for a core counted as congestion, the log's one writer then spent 4 to 6 ms on each MiB, and its
batches grew until they took a second.

**Earlier syncs.** With 16 busy shards, each kept 4 s of unsynced records and 64 MiB of stored ones, so a node's heap and its log
grew for most of a run. A build that synced every second, kept 8 MiB and skipped the first wipe gave 334,472 and 346,906 events/s
against 328,641 and 288,789 in alternating runs of 10 s, and longest receipt gaps of 55 ms against 277 and 347. A node now syncs every
second while its log exceeds 256 MiB, and keeps 16 MiB. The wipe stays. Syncing by a shard's own size (16 MiB) was also tried; the
host's noise hid its effect.

## Writing once

Commit `bce2d03` has it behind `CHAINLOG_WRITE_ONCE=1`, and the next commit removes it. The log's files get a second name and are
kept, and a slot holds a reference with a checksum. Each wipe of the log first copies the entries into their segments, which
keeps the erasure guarantee for rejected, duplicate and truncated entries. It needs no extra write or sync, so it bounds the
gain of any such design. A file for each shard would need a sync for each shard and batch, and by the probe with 48 files
(443 MB/s at the 64 KiB that a shard has in a batch) would be slower than writing twice.

| Load, alternating runs | Twice | Once |
|---|---|---|
| random, three runs | 229,995, 228,986, 237,042/s; 4.1 kB | 254,065, 253,959, 318,331/s; 2.3 to 2.6 kB |
| mixed, three runs | 253,244, 281,442, 238,874/s; 3.9 to 4.2 kB | 336,387, 231,467, 275,791/s; 2.8 kB |
| 512 bytes on one shard, one run | 250,291/s | 302,334/s |
| 40k, one run: ack p99, visible p99 | 16.2, 22.7 ms | 16.4, 800 ms |

Writing once gains about 10% in the median where three replicas share a saturated disk, and nothing below that. It was
removed:

- It only defers the second write to the next wipe, every 15 minutes by default, which must also read the entry again.
- Permanent references would need erasure inside files that all shards share, and would cost about 50 bytes an event for the
  reference and the public key, which breaks the limit of 200.
- Tailing readers get each page from the disk, hence the 800 ms. That would need another cache.
- A replica with its own disk has three times the headroom of these runs.

The node's tests passed with it, and those on real processes but for one, whose `audit` of a shard without a majority met a
refused connection. It had no crash test of its own.

## Result

All changes against commit 8965813, alternating, with 12 writers, while other work left the machine under 15% idle:

| | Before, two runs | After, four runs |
|---|---|---|
| random | 201,945 and 223,285/s | 225,955 to 232,669/s |
| The disk is busy | 92% | 72 to 78% |
| The log's write and sync, p50 | 4.9 to 5.9 ms | 2.1 to 2.7 ms |

Under the same conditions, one run of `--rate 250000 --writers 64 --views 0 --shard-count 16` carried 216,255/s with the disk
busy 60% of the time, and at 40k the log's write and sync had p99 7.3 ms. Pebble's writes were not paced.

## What failed

- With compression, the log's size and its files' capacity were at first counted on disk. A file then held any amount of
  compressible records, and retention never dropped it. Both now count bytes before compression.
- The promise check searches files for markers, and reported content as missing once a slow disk made a node compress. It had
  to decompress at every offset where a block could start.
