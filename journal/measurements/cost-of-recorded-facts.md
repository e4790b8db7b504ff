# What feature level 2 costs the append path

Splits, revocations, canonical keys and custody view 5 each add a check to an append or to a view. We compared c66c6c6 with f50b405
in alternating runs, on an otherwise idle machine with 32 AMD EPYC vCPUs and `CHAINLOG_DISABLE_AVX512=1`:

```sh
chainlog bench --rate 40000 --writers 2000 --views 2 --duration 15s
chainlog bench --rate 0 --writers 12 --views 0 --duration 10s
```

| Pair | Commit | Maximum acks/s | Ack p50, ms | Visible p50, p99, ms | Cores of nodes, views | The vCPUs' wait for the host, s |
|---|---|---|---|---|---|---|
| 1 | c66c6c6 | 214,308 | 17.5 | 21.2, 116.4 | 7.85, 2.08 | 203 |
| 1 | f50b405 | 223,919 | 12.6 | 15.0, 96.8 | 7.67, 1.94 | 170 |
| 2 | c66c6c6 | 247,011 | 7.4 | 9.1, 47.9 | 8.45, 1.97 | 80 |
| 2 | f50b405 | 254,540 | 7.8 | 9.5, 35.3 | 8.32, 2.00 | 80 |
| 3 | c66c6c6 | 252,532 | 5.6 | 7.0, 23.4 | 9.07, 2.04 | 31 |
| 3 | f50b405 | 290,429 | 4.6 | 5.9, 15.5 | 9.65, 2.08 | 2 |

No run had an error or a violation. The host grew quieter with each run, which favors the later commit of a pair, so these figures show no gain.
Pair 2 had equal waits, and shows no cost. The runs are too short to include a checkpoint, so they measure no target.
