# The baseline

The tag `baseline` is commit `faa49709e41a49cc17ee36cbc10c735713bd2550`, the first version that sustained 40,000 events/s
on one shard with 2 views. All figures are from a virtual machine with 32 AMD EPYC vCPUs and AVX-512 IFMA: the median of
three runs, with the worst in parentheses.

## When it was tagged

Other work loaded the machine.

| `chainlog bench` flags | Acknowledged/s | Ack p99 | Visible p99 |
|---|---|---|---|
| `--rate 40000 --writers 2000 --duration 5s` | 40,063 (39,975) | 413 ms (491) | 560 ms (617) |
| `--rate 0 --connections 12 --views 0 --payload-bytes 512 --server-cpus 0-11 --duration 4s` | 93,826 (91,382) | 126 ms (135) | |

## Against commit 964113b

`go run -C compare . -baseline DIRECTORY -duration 4s`, alternating, on the same machine with nothing else running:

| | Baseline | 964113b |
|---|---|---|
| 1 shard, maximum events/s | 153,345 (142,453) | 111,100 (104,106) |
| 16 shards, maximum events/s | 189,323 (169,410) | 152,725 (143,179) |
| Visible p99 at 40,000/s, ms | 48.9 (107.9) | 43.9 (48.4) |

The first table's 560 ms was therefore mostly the other work, and the later commits lost throughput.

## Where the throughput went

`chainlog bench --rate 0 --writers 12 --views 0 --payload-bytes 512 --server-cpus 0-11 --duration 3s --warmup 2s`, every run
listed. CPU for an event is about equal in all; the slower builds keep fewer cores busy.

| Build | Events/s | Nodes' cores |
|---|---|---|
| Baseline | 213,533 and 225,971 | 8.4, 8.9 |
| 964113b | 158,301 and 160,343 | 6.6, 6.5 |
| 964113b without the limit of two small batches | 170,871 and 168,000 | 6.6, 6.4 |
| 964113b without `O_DIRECT` for segments | 176,098 and 183,224 | 7.2, 7.2 |
| 3bc92f5, which introduced it; a few minutes later | 146,275 | 6.6 |
| 885bcf7 and 6bf747f, two later commits | 154,231 and 157,851 | 6.8, 7.0 |
