# The baseline

The baseline is commit `faa49709e41a49cc17ee36cbc10c735713bd2550`, the first version that sustained 40,000 events/s
on one shard with 2 views. All figures are from virtual machines with 32 AMD EPYC vCPUs: the median of
three runs, with the worst in parentheses.

## The first figures

These are of commit `5e65421`, ten minutes before the tag, on an idle, freshly booted machine. Every machine of that kind
that was checked later lacked AVX-512 IFMA.

| `chainlog bench` flags | Acknowledged/s | Ack p99 | Visible p99 |
|---|---|---|---|
| `--rate 40000 --writers 2000 --duration 5s` | 40,063 (39,975) | 413 ms (491) | 560 ms (617) |
| `--rate 0 --connections 12 --views 0 --payload-bytes 512 --server-cpus 0-11 --duration 4s` | 93,826 (91,382) | 126 ms (135) | |

## Against commit 964113b

`go run -C compare . -baseline DIRECTORY -duration 4s`, alternating, on a machine with IFMA and nothing else running:

| | Baseline | 964113b |
|---|---|---|
| 1 shard, maximum events/s | 153,345 (142,453) | 111,100 (104,106) |
| 16 shards, maximum events/s | 189,323 (169,410) | 152,725 (143,179) |
| Visible p99 at 40,000/s, ms | 48.9 (107.9) | 43.9 (48.4) |

The two tables are from different machines and cannot be compared. The later commits lost throughput.

## Where the throughput went

`chainlog bench --rate 0 --writers 12 --views 0 --payload-bytes 512 --server-cpus 0-11 --duration 3s --warmup 2s`, in two
alternating rounds. CPU for an event is about equal in all; the slower builds keep fewer cores busy.

| Build | Events/s | Nodes' cores |
|---|---|---|
| Baseline | 213,533 and 225,971 | 8.4, 8.9 |
| 964113b | 158,301 and 160,343 | 6.6, 6.5 |
| 964113b without the limit of two small batches | 170,871 and 168,000 | 6.6, 6.4 |
| 964113b without `O_DIRECT` for segments | 176,098 and 183,224 | 7.2, 7.2 |

Single runs a few minutes later, in this order:

| Build | 3bc92f5, the first with direct I/O | 885bcf7 | 6bf747f | f0302de | 964113b | Baseline |
|---|---|---|---|---|---|---|
| Events/s | 146,275 | 154,231 | 157,851 | 222,806 | 177,049 | 251,109 |

The first three pointed at direct I/O for segments, which segment-format.md had measured as a gain. But f0302de has it too, and the
rate may just have drifted upwards during the series. So the loss is real, since the baseline won every pair on a quiet machine,
and its cause is open: direct I/O explains about 13% and the limit on small batches about 6%, from two runs each.

Buffered writes followed by `sync_file_range`, as in the baseline, are the next thing to try. One attempt met a load average above
100, at which that build, 964113b, f0302de and the baseline all gave about 122,000 events/s. Nothing was changed then; `disk.md` found the cause, which was direct writes from 4 KiB pages.

[disk.md](disk.md) later found the disk saturated, and direct writes from 4 KiB pages a third slower than from a huge page.

## After the work on connections and the disk

The comparison ran twice. The first series, at `1377e30` with 4-second runs, missed twice NATS with fsync on 16 shards, and lost to
the baseline there. Earlier syncs (`disk.md`) followed, and a second series, with 6-second runs, gave 319,515 against 133,117. NATS's
own rate fell by a quarter between the two, so the better ratio is only partly a gain.

| First series | 1 shard, events/s | 16 shards, events/s | Visible p99 at 40,000/s, ms |
|---|---|---|---|
| chainlog | 289,469 (288,913) | 279,095 (250,461) | 18.9 (20.3) |
| Without AVX-512 | 169,339 (163,035) | 208,839 (161,909) | 35.0 (49.5) |
| Baseline | 259,986 (232,135) | 328,859 (231,582) | 25.5 (34.6) |
| NATS, no fsync | 88,114 (82,761) | 269,585 (260,723) | 29.4 (3,578) |
| NATS, fsync | 40,357 (35,174) | 173,211 (150,227) | 417 (4,001) |

## The comparison at `9abb26d`

The host took cores away during most of the first series, so all but its first scenario were repeated once, 25 minutes later. The repeat is in
[roofline.md](roofline.md). This is the first series, with the median of each cell's stolen cores in brackets:

| | 16 shards, events/s | Visible p99, 12 connections, ms | Visible p99, 2,000 connections, ms |
|---|---|---|---|
| chainlog | 260,260 (200,896) [2.2] | 26.1 (42.5) [4.3] | 243 (446) [5.6] |
| Without AVX-512 | 204,579 (191,313) [2.3] | 22.4 (31.4) [4.1] | 95.7 (251) [5.3] |
| Baseline | 186,710 (124,678) [3.5] | 29.4 (61.4) [2.3] | 246 (387) [6.0] |
| NATS, no fsync | 233,477 (219,983) [0.8] | 32.7 (32.8) [1.9] | 5,520 (8,513) [4.4] |
| NATS, fsync | 123,675 (123,280) [2.3] | 5,088 (5,130) [1.6] | 741 (8,448) [4.0] |

I suspected that NATS's queue at 2,000 connections was the load generator's, which had one goroutine. It now has five, and the queue remains.
