# What the fixes of recovery, moves, storage and authority cost

`chainlog bench --payload-bytes 512 --server-cpus 0-11 --warmup 2s` ran on an otherwise idle machine with 32 AMD EPYC vCPUs. The two commits
alternated, three times each. A figure is the median, with the range in parentheses. No run had an error or a violation.

| Load | Measure | Before, `c7c2366` | After, `a29af8a` |
|---|---|---|---|
| `--rate 0 --shared-client --connections 12 --views 0 --duration 4s` | Events/s | 289,839 (275,618 to 294,304) | 283,835 (279,585 to 322,513) |
| `--rate 40000 --writers 2000 --duration 8s` | Ack p50, ms | 5.1 (4.8 to 5.9) | 4.8 (4.7 to 4.8) |
| | Ack p99, ms | 12.9 (12.0 to 20.3) | 12.1 (10.9 to 13.1) |
| `--rate 10000 --writers 500 --replica-count 4 --duration 8s` | Ack p50, ms | 4.1 (3.9 to 4.2) | 6.5 (6.3 to 6.8) |
| | Ack p99, ms | 9.2 (8.9 to 10.6) | 15.2 (13.9 to 15.9) |

With three replicas, no cost shows. With four, the latency rises by about 60%, which fits [the second sync](../bugs/replica-forgets-a-signed-head.md).
The fixes were not measured one by one.

## The later fixes

The same method, with five runs each. No cost shows, and no run had an error or a violation.

| Load | Measure | Before, `e21c547` | After, `697d009` |
|---|---|---|---|
| `--rate 0 --shared-client --connections 12 --views 0 --duration 4s` | Events/s | 249,067 (186,159 to 253,646) | 251,291 (222,891 to 282,371) |
| `--rate 40000 --writers 2000 --duration 8s` | Ack p50, ms | 6.7 (5.6 to 8.4) | 5.9 (4.7 to 6.6) |
| | Ack p99, ms | 19.3 (12.9 to 31.7) | 14.2 (11.2 to 21.2) |
| `--rate 10000 --writers 500 --views 24 --duration 8s` | Visible p99, ms | 16.9 (14.7 to 20.6) | 16.9 (16.2 to 20.8) |

## The fixes of spellings, conditions and holdings

The same method and loads as in the last table. No cost shows, and no run had an error or a violation. The load has no conditions, erasures or `holdings`.

| Measure | Before, `174df3d` | After, `e4badf3` |
|---|---|---|
| Events/s | 277,727 (262,844 to 290,535) | 291,030 (277,911 to 300,320) |
| Ack p50, ms | 4.7 (4.5 to 4.9) | 4.7 (4.6 to 4.8) |
| Ack p99, ms | 11.2 (10.6 to 13.1) | 11.7 (10.6 to 14.2) |
| Visible p99, ms | 14.1 (13.9 to 14.5) | 13.9 (13.6 to 15.2) |

## The fixes of salvage, the registry's copies and outboxes

The same method and loads, with four runs each. No cost shows, and no run had an error or a violation. The load uses no outbox, restart or recovery, so those costs are not measured.

| Measure | Before, `cabd097` | After, `2b033e1` |
|---|---|---|
| Events/s | 259,864 (223,655 to 284,888) | 288,329 (275,204 to 289,746) |
| Ack p50, ms | 5.1 (5.0 to 5.6) | 5.0 (4.9 to 6.6) |
| Ack p99, ms | 13.2 (11.6 to 15.0) | 13.7 (10.6 to 33.1) |
| Visible p99, ms | 15.4 (15.0 to 18.5) | 15.5 (14.1 to 16.9) |
