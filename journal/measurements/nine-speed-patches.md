# The nine patches after 8709d7a4, together

Commits 28c88f28 to 53feebcb against 8709d7a4, on 32 virtual AMD EPYC cores that ran nothing else, with `CHAINLOG_DISABLE_AVX512=1`.
Three runs of each alternated. Each cell is the median, with the range. No run had a failed append, a failed read or a violation.

## 40,000 events a second

`chainlog bench --rate 40000 --writers 3200 --keys 1440000 --views 8 --warmup 2s --duration 40s`. That includes one checkpoint and its snapshot.

| | 8709d7a4 | 53feebcb | Ratio |
|---|---|---|---|
| Ack p50, ms | 7.7 (7.4 to 7.7) | 7.2 (7.2 to 7.4) | 0.94 |
| Ack p99 | 22 (15 to 39) | 14 (14 to 14) | |
| Visible p50 | 14.5 (13.9 to 14.9) | 13.5 (13.3 to 13.8) | 0.93 |
| Visible p99 | 40 (25 to 110) | 24 (24 to 24) | |
| Read p99 | 34 (23 to 84) | 23 (22 to 23) | |
| Cores of the views | 6.55 (6.30 to 6.84) | 5.87 (5.69 to 6.01) | 0.90 |
| Cores of the nodes | 6.16 (5.94 to 6.36) | 5.75 (5.59 to 5.88) | 0.93 |
| Cores of the writers | 6.32 (6.18 to 6.35) | 6.00 (5.81 to 6.11) | 0.95 |
| Stolen cores | 0.04 (0.03 to 0.46) | 0.04 (0.03 to 0.10) | |

The ranges of the cores and of the medians do not overlap. The p99 is no proven gain: the release's best run was within 1 ms of the patched ones, and its worst had 0.46 stolen cores.
The writers' cores fell too, which suggests that some of the views' 10% and the nodes' 7% comes from a less busy machine.

## The maximum rate

`chainlog bench --rate 0 --shared-client --views 0 --payload-bytes 512 --server-cpus 0-11 --duration 5s`, with 12 connections on one shard and 48 on 16.

| Thousands of events a second | 8709d7a4 | 53feebcb | Ratio |
|---|---|---|---|
| One shard | 316 (294 to 337) | 324 (303 to 325) | 1.02 |
| 16 shards | 298 (297 to 305) | 293 (276 to 299) | 0.99 |

These ranges overlap, so the patches do not measurably change the maximum rate. The runs do not say what each patch gains by itself.
