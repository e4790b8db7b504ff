# The default workload at 82900345

Three alternating runs of each commit on a quiet machine of 32 cores, without AVX-512: the median (worst). No run had a violation.

| `chainlog bench` | 8709d7a4 | 82900345 |
|---|---|---|
| `--rate 40000 --writers 3200 --keys 1440000 --views 8`, 40 s: ack p99, ms | 15.0 (28.8) | 14.4 (15.2) |
| Its visible p50; p99 | 14.2 (15.5); 24.7 (47.9) | 13.3 (13.9); 23.2 (24.2) |
| `--rate 0 --shared-client --connections 12 --views 0 --payload-bytes 512`, 5 s: events/s | 321,000 (319,000) | 343,000 (320,000) |
| `--rate 3000 --writers 400 --shard-count 200 --views 400`, 12 s: visible p50; p99 | 7.5; 60 (70) | 7.6; 12 (45) |

The worst run of 8709d7a4 in the first two rows was the one in which the machine waited longest for its host. The quiet shards' p99 probably comes from [the spread wipe](../decisions/node-cpu.md#the-tail-of-quiet-shards), and one run still had a spike.
