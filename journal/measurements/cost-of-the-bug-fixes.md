# Cost of the bug fixes

Commit 44c75d5b6f85 has the fixes of lost data, authority, erasure, custody input and slow links that follow 9733fbdfae7e. Both ran alternately on an otherwise idle
machine with 32 AMD EPYC cores, three times each, with `CHAINLOG_DISABLE_AVX512=1`. Figures are medians, with the range in parentheses. No append failed.

```sh
chainlog bench --rate 0 --shared-client --connections 12 --views 0 --payload-bytes 512 --server-cpus 0-11 --duration 6s
chainlog bench --rate 40000 --writers 2000 --views 2 --duration 10s
```

| | 9733fbdfae7e | 44c75d5b6f85 |
|---|---|---|
| Maximum rate, events/s | 283,852 (281,307 to 307,690) | 292,269 (279,047 to 292,663) |
| At 40,000/s: ack p50, ms | 7.8 (7.4 to 9.5) | 7.4 (7.4 to 8.1) |
| Ack p99, ms | 15.2 (13.1 to 27.6) | 13.9 (13.8 to 20.1) |
| Visible p99, ms | 17.9 (15.2 to 39.0) | 15.5 (15.5 to 21.2) |
| Cores of the nodes | 5.55 (5.10 to 6.63) | 5.14 (5.09 to 5.71) |
| Cores of the writers | 5.84 (5.36 to 6.61) | 5.72 (5.67 to 6.34) |

Every median lies within the other commit's range, so these runs show no cost and no gain. Nothing was tuned.

They do not cover the paths whose costs the bugs' own files name: `get` with its further round trips, a proxy's subscription, `erase`, a view's `Close`, and a node with an object store.
