# Cost of the bug fixes

Commit e891f6e32e06 has the fixes of lost data, authority, erasure, custody input, full disks and slow links that follow 9733fbdfae7e. Both ran alternately on an otherwise idle
machine with 32 AMD EPYC cores, three times each, with `CHAINLOG_DISABLE_AVX512=1`. Figures are medians, with the range in parentheses.

```sh
chainlog bench --rate 0 --shared-client --connections 12 --views 0 --payload-bytes 512 --server-cpus 0-11 --duration 6s
chainlog bench --rate 40000 --writers 2000 --views 2 --duration 10s
```

| | 9733fbdfae7e | e891f6e32e06 |
|---|---|---|
| Maximum rate, events/s | 292,553 (238,003 to 292,660) | 294,594 (285,562 to 309,620) |
| At 40,000/s: ack p50, ms | 7.6 (7.4 to 7.6) | 7.6 (7.5 to 7.7) |
| Ack p99, ms | 13.6 (13.6 to 16.0) | 14.2 (13.3 to 14.7) |
| Visible p99, ms | 15.9 (15.4 to 18.5) | 16.4 (15.5 to 17.7) |
| Cores of the nodes | 5.33 (5.16 to 5.37) | 5.30 (5.21 to 5.32) |
| Cores of the writers | 5.64 (5.32 to 5.65) | 5.97 (5.91 to 6.03) |

The writers use about 6% more CPU, and their ranges do not overlap. The likely cause is the check of each payload before it is signed, but no profile has confirmed that.
All other ranges overlap, so these runs show no other cost and no gain. Nothing was tuned.

They do not cover the paths whose costs the bugs' own files name: `get` with its further round trips, a proxy's subscription, `erase`, a view's `Close`, and a node with an object store.
