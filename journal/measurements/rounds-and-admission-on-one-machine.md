# Rounds, admission and curve arithmetic together, on one idle machine

Two series alternated with c66c6c6, three runs each, without AVX-512. [Performance](../../docs/performance.md) has the commands and the second series.
This is the first, with each run listed. No run had an error or a violation.

| Measure | c66c6c6 | 05f7345 |
|---|---|---|
| Maximum on one shard, thousand events/s | 247, 287, 265 | 293, 314, 317 |
| On 16 shards | 251, 249, 263 | 282, 279, 308 |
| 40,000/s: ack p50, ms | 4.8, 4.6, 4.7 | 7.6, 7.9, 7.1 |
| Visible p99, ms | 15.0, 14.2, 15.5 | 16.6, 17.9, 15.0 |
| Nodes' cores | 9.5, 9.4, 9.6 | 5.3, 5.5, 4.9 |
| Two views' cores | 2.04, 2.01, 2.07 | 1.71, 1.80, 1.60 |

The nodes' CPU falls by 45% at that load, and the median receipt is 2.9 ms later.
