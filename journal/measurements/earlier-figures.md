# Figures of earlier commits

These were the manual's two pages of figures up to dc62ca92. [The manual](../../docs/performance.md) keeps those that no later measurement has replaced.

## Performance

These figures are for one machine; [Many machines](../../docs/scale.md) has the others. [Benchmark](../../docs/benchmark.md) defines the load and the measures, and
[the journal](../measurements/roofline.md) compares them with the hardware's limits.

### Method

Nodes, writers and views share a virtual machine with 32 AMD EPYC vCPUs, 128 GB and one ext4 disk. The one for `9abb26d` had AVX-512 IFMA; the others may lack it.
Nodes use their defaults: 3 replicas, TLS, `fdatasync` before each receipt and one signature for each event. No run had a violation.

A figure is the median of three runs with the worst in parentheses, or else from a single run. The host has other tenants, so compare only figures of one table and commit.
*Loaded* means that other work ran on the machine. A commit is the one measured, or follows it by a few.

### Maximum rate

`chainlog bench --rate 0 --shared-client --connections 12 --views 0 --payload-bytes 512 --server-cpus 0-11 --duration 6s`, without AVX-512, in events/s. Runs alternate.

| Commit | 1 shard | `--shard-count 16` |
|---|---|---|
| `07b3ae7` | 298,190 (293,373) | 284,605 (260,744) |
| `c66c6c6` | 271,411 (207,846) | 260,908 (220,154) |

NATS JetStream 2.15.3 was last compared at `6e76771`, with `go run -C compare . -duration 4s -scenarios maximum`. It reached 127,559 (127,004) and 330,173 (298,778),
against chainlog's 285,808 (261,494) and 250,718 (244,240). It has 3 replicas and asynchronous publishers, and no fsync, TLS, signatures or hash chain.

The nodes are bound by CPU here, so AVX-512 IFMA raises chainlog's rates: by 39 and 50% at `9abb26d`.

### Conditional appends

`go test ./test/conditions -run '^$' -bench Append -benchtime 1000000x`, at `10b7d06`. One shard, 16 writers and 100-byte payloads, in appends/s.

| No condition | On one of 131,072 recent keys | On a new key |
|---|---|---|
| 316,184 (313,580) | 173,236 (152,997) | 142,999 (142,013) |

Without an object store, a lookup of an old or new key reads the local index, and delays the other appends that the same replica admits with it. The index here fits in memory.

### Latency

`chainlog bench --rate 40000 --writers 2000 --views 2 --duration 10s`, without AVX-512, in ms. Runs alternate, and are too short to include a snapshot. No append failed.

| Commit | Ack p50, p99 | Visible p50, p99 | Cores of nodes, views, writers |
|---|---|---|---|
| `07b3ae7` | 7.4 (7.7), 14 (15) | 8.7 (9.0), 15 (17) | 5.1 (5.3), 1.71 (1.76), 5.4 (5.6) |
| `c66c6c6` | 4.8 (5.1), 12 (15) | 6.2 (6.7), 15 (17) | 9.4 (9.5), 2.05 (2.08), 7.1 (7.1) |

At `6e76771`, NATS JetStream without fsync had a consumer p99 of 238 (924) ms in
runs of 8 s, and 14 in its best (`compare -scenarios 2,000`). At `9abb26d`, with AVX-512, a lone append (`--rate 100 --writers 1`) had an ack p50 of 2.2 (2.3) ms and a visible p99 of 4.6 (5.3).

### Many shards

`chainlog bench --rate 3000 --writers 400 --shard-count 200 --views 400 --duration 8s`, without AVX-512. Runs alternate.

| Commit | Visible p50, p99, ms | Cores of three nodes | Cores of the views |
|---|---|---|---|
| `05f7345` | 6.2 (6.5), 68 (92) | 4.6 (4.7) | 2.0 (2.1) |
| `c66c6c6` | 11.7 (11.7), 80 (84) | 3.5 (3.5) | 1.6 (1.6) |

The next runs alternate too. The writers of `85b67b1` share one client.

| Load | Measure | `85b67b1` | `a924dcd` |
|---|---|---|---|
| `bench --rate 10000 --writers 2000 --shard-count 2000 --country-count 3 --views 0 --warmup 12s --duration 6s` | Ack p50, p99, ms | Not run | 13.8 (17.7), 27.3 (29.4) |
| `dev --shards ...` with 1,000 idle shards in two countries; loaded, with AVX-512 | Cores of six nodes and four views | 2.81 (3.60) | 0.78 (0.84) |

[`round_interval`](../../docs/reference/settings.md) trades that latency for CPU.

One machine cannot carry `bench --country-count 14 --shard-count 200 --writers 5000 --views 400 --rate 100000 --warmup 8s --duration 8s`:
every run had errors. At `016f644` it acknowledged 68,100 (62,400) events/s, against 77,600 (70,800) at `85b67b1`, with up to 6.5 cores stolen.

### Failover

`chainlog bench --rate 40000 --writers 2000 --warmup 2s --duration 8s`, at `482ed18`, without AVX-512, in ms. Runs alternate, with 2 to 10 cores stolen. No append failed.

| Fault | Longest receipt gap | At `85b67b1` | `recovery_ms` |
|---|---|---|---|
| `--leader-signal KILL` | 104 (147) | 186 (225) | 30 (170) |
| `--leader-signal STOP` | 291 (297) | 414 (417) | 500 (500) |

The baseline of `recovery_ms` is the same run before the fault, which the stolen cores slowed. [On a quieter host](../decisions/failover-under-load.md), at `17eeed0`, ack p99 was back within twice its steady 13 ms after 2 to 3 s.

| Single runs | Result |
|---|---|
| The same load, with a leader that is stopped for 20 of every 40 ms | It keeps the leadership. Ack p99 rises from 16 to about 57 ms. |
| A node that leads a third of the shards, with `--shard-count 180 --views 0 --rate 20000 --writers 2000` | The longest gap of any shard is 250 ms after `KILL`, and 561 after `STOP` with 2 cores stolen. Ack p99 is 37 and 56 ms in the next second. |
| Nodes of one core: `GOMAXPROCS=1`, `--server-cpus 0-2 --rate 8000 --writers 8000 --views 0 --duration 24s` and `STOP`, at `84168c3` | Ack p50 is 38 ms. The p99 peaks at 3.2 s, and is normal 5.1 s after the fault. |

### Views

| Measure | Result | Command | Commit |
|---|---|---|---|
| One core catching up, with 2,000 signers | 191,000 events/s (172,000); 119,000 (113,000) without AVX-512 | `go test ./client -run '^$' -bench ViewCatchUp -cpu 1` | `9abb26d` |
| CPU of a live view for an event, with relaying, on a saturated machine with 6 to 10 cores stolen | 18.3 (18.4) µs, against 21.3 (25.3) at `85b67b1`. Visible p50 was 1,583 (5,805) ms against 44 (74); the writers take 3 more cores here. | `chainlog bench --rate 40000 --writers 3200 --keys 1440000 --views 12 --warmup 3s --duration 20s` | `482ed18` |
| A row's memory beyond key and state, with a 700-byte payload | 176 bytes | `go test ./view -run '^$' -bench CustodyRows -benchtime 1x -args -rows 1000000` | `853bfb4` |
| A read at 40,000 events/s; loaded | p50 2.7 µs, p99 44 µs | The same with `GOMAXPROCS=4` and `-rows 10000000` | `9abb26d` |
| Rows and heap after 100,000 and 400,000 new shipments with 700-byte payloads, 1,000 a day | If they end, 3.9 and 5.2 MB. If not, 102 and 406 MB: 1,014 bytes each. | `go test ./custody -run '^$' -bench MemoryOfNewShipments -benchtime 1x` | `853bfb4` |
| 50,000 of a million rows expire; loaded, 3 cores | A pause of 3 ms, and 10 to 14 more with `TracksRemovedKeys`. Then 100 ms of work between commits. | `go test ./internal/snapshot/rowstore -run '^$' -bench RemoveExpired` | `92fcd28` |
| A snapshot of 1.44 million rows at 40,000 events/s; loaded, with files in memory | 34 s, and 285 MiB on a replica after a million events. An attester peaks at 1.12 times a plain view's memory. The median second's visible p99 is 159 ms, against 123 without. | `chainlog bench --rate 40000 --writers 2000 --views 3 --keys 1440000 --history-factor 1 --warmup 2s --duration 76s --timeline` | `0256e5e` |
| 30 minutes of ever-new keys; loaded | From minute 2 to 28, each 2 minutes: 193 to 219 MiB in a view, 218 to 248 in an attester, and 112 to 133 MiB of snapshots written. The median second's visible p99 follows the machine's load, from 37 ms at the start to 7 at the end. | `chainlog bench --rate 4000 --payload-bytes 256 --views 4 --keys 200000 --retention 2m --duration 30m --sample-rate 200 --restart-views --keep-caches --timeline` | `0256e5e` |
| A view of 9 million rows starts with an empty cache; loaded | 11.2 s | `chainlog bench --rate 10000 --writers 500 --payload-bytes 100 --views 3 --keys 9000000 --history-factor 1 --warmup 2s --duration 40s --restart-views` | `04c492c` |
| Custody `Reduce`; loaded | 0.3 to 0.5 µs without a hand-over, 3 to 5 with a `holder`, 5 to 8 with an `eventTime` | `go test ./internal/tools/bench -run '^$' -bench CustodyReduce` | `8c651f1` |
| A page of holdings of a party with a million keys; loaded | 2.2 s | `go test ./custody -run '^$' -bench HoldingsPage` | `8c651f1` |
| A shard with 200,000 to 500,000 expired SSCCs and as many rows, in Go; loaded | `get` takes 20 µs, and the first `holdings` 6 to 12 µs a row. Neither asks a replica. | `go test ./custody -run '^$' -bench OldShard -benchtime 10s` | `ed68459` |
| [Removed keys](../../docs/reference/views.md#removed-keys): a million; a billion. Loaded, in the page cache | 4.05 bytes a key and 2.3 µs a probe; 2.80 bytes and 9.8 µs | `go test ./internal/snapshot/removedkeys -bench Probe -timeout 1h -args -key-count 1000000000` | `ed68459` |
| `holdings` of 1,000 among 300,000 SSCCs in one old shard, in Go; 8 cores | After the first, p50 1.3 ms; `get` then takes 0.02 ms | `go test ./test/commands -run '^$' -bench Erasure/events -benchtime 1x` | `c3489a4` |
| 200,000 single events of that shard are erased at 40,000 events/s; 8 cores, one run | `holdings` takes at most 0.13 s, or 0.93 s at the last tombstone's position. Other keys' visible p99 rises from 40 ms to 1.0 s. | The same | `eb8ab7a` |
| 500 views of a million rows in all start with empty caches | 23.2 s, with an ack p99 of 154 ms; 24.8 s with ten times the history; 32.5 s with `--full-replay` | `chainlog bench --shard-count 16 --views 532 --rate 2000 --payload-bytes 100 --restart-views --duration 20s --history-factor 1` | `3ac6465` or earlier |

### Erasure

`chainlog bench --rate 40000 --writers 2000 --warmup 2s`, with a million keys. The latencies are during the erasure.

| Further flags | Tombstones, s | Compaction, s | Ack p99, ms | Visible p99, ms | Commit |
|---|---|---|---|---|---|
| `--duration 12s --erase-fraction 0.0001` | 0.01 | 0.45 (0.45) | 11.1 (14.7) | 12.5 (16.2) | `9abb26d` |
| `--duration 16s --erase-fraction 0.5`. Erasure has since slowed down with the load: the tombstones took 19 s in one loaded run at `04e9319`. | 5.3 (5.4) | 3.5 (3.5) | 31 (37) | 25 (83) | `9caaab0` |

At `3ac6465` or earlier, compaction wrote 0.08% and 62% of a shard for these fractions, and the second freed 94% of the erased bytes
(`go test ./internal/server/storage -run '^$' -bench Compact -benchtime 1x`). After the erasure of one of a key's million events, `get` of that key waited 4.9 s (5.0).

### Nodes

| Measure | Result | Method | Commit |
|---|---|---|---|
| Disk for an event beyond its salt, key and payload | 178 bytes at 10 events a key, 193 with unique keys | `go test ./internal/server/storage -run '^$' -bench Append -benchtime 3000000x` | `9abb26d` |
| CPU for an event, saturated | 10 µs on each replica | `bench --rate 0 --writers 16 --shard-count 16 --views 0 --payload-bytes 512 --server-cpus 0-11` | `9abb26d` |
| A start with 5 / 50 million events, until `read` returns | 117 (124) / 108 (857) ms, and 52 / 55 MB; 462 / 1,655 ms right after the load | One replica, filled by `bench --config FILE --rate 0 --payload-bytes 21` | `9abb26d` |

### Object store

At `8bf17dd`, loaded, with a `file://` [object store](../../docs/reference/object-store.md), a `local_history_bytes` of 128 MiB and **8-byte payloads**. Three replicas and a spare node were filled by
`chainlog bench --config FILE --rate 0 --shared-client --connections 12 --views 0 --payload-bytes 8 --keys 1440000`. The last checkpoint was 500,000 entries old.

| | 10 million events | 100 million |
|---|---|---|
| Objects | 1.21 GB | 12.1 GB |
| A node's segments | 131 MB | 142 MB |
| A node's index, median of three nodes | 136 (164) MB | 1,018 (1,323) MB |
| A node's other files of the shard | 16 MB | 166 MB |
| A follower's start after a clean stop, until `read` returns | 0.24 (0.97) s | 0.37 (0.96) s |
| `prove` of an evicted event, of 9 | 99 (141) ms | 69 (90) ms |
| `history` of a key with 5 to 12 events, of 9 | 76 (87) ms | 60 (75) ms |
| From a follower's death until `controller --dead-after 1s` has replaced it | 6.4 (7.4) s | 5.7 (5.8) s |
| From then until it has indexed the objects | 4.2 (5.3) s | 49 (50) s |

These replacements had no load. Under load, a new replica replays up to 2^20 entries from a checkpoint, and then what arrived meanwhile, so its time depends on the rate.

The next figures are for 2.6 million events with default payloads from 3,200 writers, in SeaweedFS 4.18 on loopback. Such an event takes 610 bytes in the store.
A proxy added the latency. Times are the median (worst) of five commands, in ms.

| Latency of a request | `prove` | `history` of about 6 events | 75 events | 700 events |
|---|---|---|---|---|
| None added | 107 (112) | 73 (93) | 111 (161) | 367 (460) |
| 5 ms | 98 (106) | 75 (83) | 137 (174) | 374 (434) |
| 20 ms | 118 (143) | 93 (120) | 157 (193) | 478 (527) |

| `audit` of those events on one core | Events for each second of CPU time |
|---|---|
| From the store, through a replica | 160,000 (153,000) |
| From an export | 212,000 (178,000) |
| From that export, at `85b67b1` | 211,000 (204,000) |

#### Restore from the store

At `1f94703`, with three nodes and one shard on 8 cores, a `file://` store and events without payloads. All data directories were deleted, and the times run from the start of
[`restore --from-store`](../../docs/reference/backup.md#restore-from-the-object-store) on each node. They are the median (worst) of three runs.

| | 1.2 million events | 10.2 million |
|---|---|---|
| Entries since the last checkpoint, which a restore verifies; at most about 2^20 | 151,000 | 763,000 |
| Until `restore` has ended | 1.1 (1.2) s | 3.7 (3.8) s |
| Until the first receipt, after `recover` and `store take-over` | 7.5 (7.5) s | 10.3 (10.4) s |

At 30,000 events a second, killing all nodes lost the last 3.6 (5.7) s.

### Audit

At `9abb26d`, an export of 17 million events of 700 bytes, in memory, is audited at 4,371,000 events/s (4,189,000) on 16 cores. One core audits 2 million at 288,000 (277,000).
That extrapolates to 61 core-hours for 60 billion events.

```sh
taskset -c CORES go test ./internal/tools/audit -run '^$' -bench AuditExport -benchtime 1x -cpu N -audit.events 16777216 -audit.directory DIRECTORY
```

### Commands

Wall times against `chainlog dev` with a million events of 100 bytes, at `9abb26d`. They include 15 ms for the process's start.

| Command | Small input | Large input |
|---|---|---|
| `append` | 1 event: 41 ms (43) | A million: 4.2 s (4.3) |
| `append --outbox-directory` | 1 event: 75 ms (83) | 100,000 of 700 bytes: 5.0 s (5.4) |
| `read` | The first 10: 61 ms (66). The last 10: 1.3 s (1.3) | All: 1.5 s (1.7) |
| `history` | 3 events: 64 ms (67) | 100,000 events: 1.0 s (1.1) |
| `get`, `prove`, `verify` | 44 (45), 54 (54), 20 (20) ms | |
| `audit`, `export`, `backup`, `restore` | | 2.7 (3.0), 2.1 (2.7), 1.6 (1.8), 2.6 (2.6) s |
| `prove --key` among 2 million entries; median of 7, loaded, at `f8605d7` | 10 events: 116 ms, 24 kB | 1,000 events: 407 ms, 1.9 MB |

With 256 callers, the [proxy](../../docs/reference/proxy.md) saved 7,100 appends/s, and 2,900 with idempotency keys, against 21,200 for a Go `Writer`
(`go test ./test/commands -run '^$' -bench ProxyAppend -count 3`; loaded, at `f44f0d9`).
## Many machines

These runs use `chainlog bench plan`, `host` and `report` ([benchmark.md](../../docs/benchmark.md)) with default settings. [Performance](../../docs/performance.md) has the figures for one machine.
No run had a violation, and only that of the object store had failed appends.

### Method

| Role | Machines |
|---|---|
| Nodes | 3 of 8 cores |
| Writers, with 3,200 connections | 6 of 4 cores |
| Views | 96 of 2 cores, one view each |

The load is the busiest shard's: `--rate 40000 --writers 3200 --keys 1440000 --warmup 10s --duration 60s`. Times are in ms, with a clock error of up to 9.

The machines are virtual, with AMD EPYC cores that other tenants share. Their network is a tunnel in user space, which takes about half a core on a view's machine.
A round trip takes 2 ms when idle, and one TCP stream carries 26 to 260 MB/s. A few machines lose up to a third of their CPU time to the hypervisor, and that decides the tails:
one such view sets the visible p99, and one such node the ack p99. The *floor* is a program that only moves and hashes the same bytes in stripes, with no commit before them.

### Steady load

The median of three runs, with the worst in parentheses. Each block had its own machines, so compare only within a block. The first block's runs alternated.

| Commit | Ack p50, p99 | Visible p50, p99 | Delivery p99 | Views' cores |
|---|---|---|---|---|
| `85b67b1`, whose writers share clients and verify no receipt | 70 (114), 513 (578) | 308 (2,337), 2,840 (8,298) | | 66 |
| `2576bd4` | 28 (39), 55 (98) | 58 (69), 143 (238) | 73 (109) | 53 |
| The floor | | 23 (24), 81 (83) | 21 (22) | |
| | | | | |
| `bfbee32`. A node lost 0.8 to 1.2 cores. Two of the runs skipped the comparison of receipts with the log. | 29 (35), 89 (93) | 73 (73), 387 (610) | 102 (102) | 55 |
| The floor, one run | | 20, 62 | 19 | |
| | | | | |
| `016f644` with only 16 views, one run without that comparison. No node lost over 0.2 core. | 14, 34 | 37, 251 | 61 | 10 |

At `bfbee32`, the slowest views stalled for up to 1.5 s when their relaying traffic rose. A later change to the choice of relays addresses that, and is not measured here.
[The journal](../decisions/striped-fan-out.md) has every series.

Two runs at `4375198` had 198 views on 198 machines. One writers' machine lost 1.2 and 2.1 of its 4 cores.

| Run | Ack p50, p99 | Visible p50, p99 | The median view's p50 |
|---|---|---|---|
| First | 21, 1,331 | 209, 1,726 | 43 |
| Second | 23, 254 | 223, 854 | 42 |
| The floor, between them | | 117, 556 | |

### The busiest country

`bench plan --only-countries nl --shard-count 200 --rate 250000 --writers 20000 --keys 9000000 --views 435 --warmup 5s --duration 20s` gives 15 shards, 49,668 events/s, 3,984 connections
and 47 views, 19 of them on the busiest shard. The views had eight machines of 4 cores. Runs alternated, and in each a node lost 1.1 to 3.0 cores.

| Commit | Ack p50, p99 | Visible p50, p99 | Delivery p99 | Views' cores |
|---|---|---|---|---|
| `4752769`, with the append path of `c66c6c6` | 47 (56), 153 (396) | 90 (2,809), 375 (5,439) | 367 (4,776) | 16.6 |
| `98850bf` | 44 (61), 280 (578) | 86 (108), 451 (548) | 363 (519) | 16.2 |

Under this load a round trip between replicas takes 6 to 23 ms, which accounts for most of a receipt. [The journal](../measurements/stages-on-separate-machines.md) has each stage.

In one run at `98850bf`, 17 views of 1.44 million rows restarted with empty disks. Half served after 37 s and all after 44; the load ended after 30.
Meanwhile ack p99 was 286, and serving views fell up to 8.3 s behind.

### Faults

Two runs each, of 20 and 30 s, at `17eeed0` or shortly before, without the check of receipts.

| Fault | Longest receipt gap | Visible p99 in the worst second | `recovery_ms` |
|---|---|---|---|
| The leader is killed | 247, 343 | 791, 891 | 2,090, 1,110. The second run was slow again from 4 to 8 s. |
| The leader is paused for 2 s | 296, 189 | 1,004, 680 | 3,730, 3,740 |
| Four views, two or three of them relays, are paused for 3 s | 22, 52 | 213, 172 in the other views during the pause. Seconds before it reached 302 and 257. | |

While half of the keys were erased in 8 s and compacted in 21 s, ack p99 was 64 and visible p99 1,375 (one run at that commit, before erasure slowed down with a shard's load).

### Restart of the views

94 views of 1.44 million rows restart together under the load, with `--history-factor 1 --restart-views`. Single runs, at `bfbee32`.

| Start | Rows loaded | Serving | Other |
|---|---|---|---|
| With their caches | Half after 8.3 s, all after 27 s | Half after 15 s, all after 47 s | Replicas sent 2.7% of the bytes. Ack p99 was 295. Views that served again were up to 11 s behind, and 280 of the writers' reads failed. |
| With empty disks | 33 to 57 s | 37 to 82 s | **These are only the 6 views that had reported** when the run was ended. The load stopped at 75 s. |

[Earlier runs](../decisions/catch-up.md#on-96-machines) on other machines were faster with caches, and slower without. Keep the views' caches across deploys, and restart a busy shard's views in groups.

### The object store

One run of 15 minutes at `016f644` had 4 nodes of 7 cores with 8 GiB disks and a `local_history_bytes` of 1 GiB, SeaweedFS on one machine, the controller and no views.
The writers ran on 12 cores with `--shared-client`, and skipped the final comparison of receipts with the log.
A follower was killed after 3 and after 12 minutes, and the store was paused for 45 s after 7.

| Measure | Result |
|---|---|
| Receipts | 36.3 million, with a p99 of 404 and a longest gap of 218. From the third minute on, each minute's median second had a p99 of 39 to 96, with no rising trend. |
| Failed appends | 44,388. In the second minute, before any fault, the leadership moved, and for 30 s the p99 was up to 9.9 s. A follower that fell behind is the probable cause. |
| A node's peak memory and disk, sampled each minute | 2.8 and 3.6 GiB |
| Replacement, from the controller's decision | 26 s at 7 million events, 18 s at 29 million |
| `prove` of an evicted event, of 5, under load | 202 (226) |
| `history` under load, of 3 | 202 (238) for 13 to 20 events; 280 (475) for 61 to 77; 1,079 (1,821) for 508 to 583 |
| `history` after the load, of 3 | 810 (920) for 698 to 792 events |
| `audit` of everything, on 8 cores | Clean, in 290 s; 114,000 events for each second of CPU time |

### The full load

One run of 8709d7a4 had 14 countries, 200 shards, 20,000 writers, 3,000 views and 250,000 events/s for 60 s, on 247 machines with 1,188 cores. No append failed, but 1% of the reads did.

| ms | Receipt | Half of an event's views | The last view |
|---|---|---|---|
| p50, p99 | 58, 553 | 71, 4,240 | 223, 33,193 |

The last views were on machines that lost much of their CPU time. [The journal](../measurements/full-load-of-8709d7a4.md) has the method and where the time went.
