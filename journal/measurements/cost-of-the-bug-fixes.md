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

Commit e0ad1c19823f has the later fixes too, among them a further synced file for each sync of a store. Its comparison ran on a noisier host, whose hypervisor took up to 1.4 cores.

| | 9733fbdfae7e | e0ad1c19823f |
|---|---|---|
| Maximum rate, events/s | 257,788 (224,260 to 302,748) | 282,782 (270,595 to 282,936) |
| At 40,000/s: ack p50, ms | 7.8 (7.4 to 8.4) | 7.8 (7.5 to 7.8) |
| Ack p99, ms | 25.0 (13.2 to 66.2) | 27.6 (17.1 to 53.3) |
| Visible p99, ms | 28.2 (15.5 to 83.2) | 33.1 (18.1 to 60.8) |
| Cores of the nodes | 5.33 (5.06 to 5.74) | 5.35 (5.11 to 5.37) |
| Cores of the writers | 5.53 (5.31 to 5.86) | 6.00 (5.85 to 6.03) |

The writers' median is 8% higher. The other ranges overlap, and are too wide to show a small change of the rate or the p99.

These runs do not cover the paths whose costs the bugs' own files name: `get` with its further round trips, a proxy's subscription, `erase`, a view's `Close`, and a node with an object store.
