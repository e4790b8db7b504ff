# The roofline and the targets at the release

The figures are of commit `9abb26d`, with the method of [performance.md](../../docs/performance.md). Machine B has AVX-512 IFMA, and machine A does not. † marks `3ac6465` or earlier.

## Roofline of one event

The limits are estimates for B, for an entry of 660 to 850 bytes in a large batch. They rest on 0.8 µs for a signature (the multiplier's limit), 0.35 µs for SHA-256, and 0.3 µs for each pass through TLS and a socket.

| | Leader | Follower | View |
|---|---|---|---|
| Signature and hashes | 1.15 µs | 1.15 µs | 1.15 µs |
| Network transfers of the entry | 1 in, 2 out: 0.9 µs | 1 in: 0.3 µs | 1 in: 0.3 µs |
| Decoding, verdict, and Raft and index or `Reduce` and row | 0.7 µs | 0.7 µs | 0.9 µs |
| Disk writes of the entry | 2 (log and segment): 0.2 µs | 2: 0.2 µs | 0 |
| Copies, those of the kernel and TLS included | 8 | 4 | 7 |
| System calls | Shared by a batch; 2 if the event is alone on its connection | Shared by a batch | Shared by a page |
| Latency, in sequence | 1 round trip to the writer | 1 round trip and 1 sync | 2 one-way trips: a head signature, then the page |
| **CPU limit** | **3.0 µs** | **2.4 µs** | **2.4 µs** |
| **Measured CPU**, saturated | **10 µs**, the mean of both roles | **10 µs** | **5.2 µs** |

The replicas' figure is from two runs on 16 shards at about 360,000 events/s (`--rate 0 --writers 16 --shard-count 16 --views 0 --payload-bytes 512 --server-cpus 0-11`), in which the nodes' cores were 88% busy. In a profile, the largest parts are signatures (24%), hashing and decoding (12%), system calls (11%) and copies (10%). Each subscriber adds a transfer to its source. A request that is alone on its connection adds about 70 µs, counting both ends.

Three replicas write each entry six times to the one disk, 4.2 kB for a 512-byte payload. The disk's limit is about 380,000 events/s ([journal](disk.md)). A lone append cannot be faster than one sync of the log, which takes 0.55 ms in a node on A.

## Requirements and goals

| Measure | Required | Goal | Cause of a miss |
|---|---|---|---|
| One shard's maximum | 2x NATS with fsync: **met**, 8.4x; 6.0x without AVX-512 | 2x NATS without: met, 3.5x | |
| 16 shards' maximum | 2x NATS with fsync: **met**, 2.2x, and 2.1x in the other series; 1.5x without AVX-512 | 2x NATS without: missed, 1.4x | The goal exceeds the disk's limit. Writing each entry once gained 10% and was removed. |
| Visible p99 at 40,000/s | 20 ms: **met**, 10.1 ms. Two of eight runs missed it, with 66 and 87 ms, and so do most on a busy host. | 5 ms: missed. Below NATS: met in the median, but NATS often queues here | A lone event already takes 4.6 ms at p99. Syncs wait behind the other writes to the one disk, and garbage collections delay about 1% of the time. Smaller batches and rarer collections gained nothing beyond the noise ([journal](../decisions/batching.md)). |
| 250,000/s from 20,000 connections | **Met** in all six runs, with one or two views a shard | | |
| Receipt gap, leader killed | 1 s: **met** | 150 ms: missed, 204 ms | The kernel took about 130 ms to free the killed process's memory before it closed a socket; the election takes 3 ms ([journal](../decisions/connections.md)) |
| Receipt gap, leader paused | 1 s: **met** | 500 ms: met | |
| One view core | 70,000/s: **met**, also without AVX-512 | 250,000/s: missed, 191,000/s | The profile is flat: signatures 26%, TLS and sockets 19%, hashes 15%, rows 13% ([what was tried](../decisions/view-cost.md)) |
| Restart of views (500 here) † | 60 s: **met**. No growth with history: **met**, 7% at 10x | 15 s: missed. Replicas send under 5%: missed, 11%. Ack p99 under 2x normal: missed, 5.5x | The views saturate the cores that the nodes share |
| A view's memory | 160 bytes a row: **met**. 1.2x after erasure: **met** | 128 bytes: missed with the holder index. 1.1x: met | The index takes 25 bytes a row |
| Compaction | Half erased frees 80%: **met**. 1 in 10,000 writes under 10%: **met** | Under 2%: met. Visible p99 under 1.5x: met for 1 key in 10,000, missed for half | Half the keys give 1.6x: each tombstone delays the events behind it |
| Audit | 80% of linear: **met** up to 16 cores. A proof in 50 ms: **met**; the command takes 54 ms, of which 15 are the process's start | 250,000/s a core: met | |
| Disk for an event | 200 bytes: **met**, 178 to 193 | | |
| A node's start and idle cost | Flat over 10x the history: **met**. 200 idle shards under 0.2 core: **met**; 0.26 core with 400 views attached | Restart in 1 s: met when idle, missed right after a load | The replay of the write-ahead log |

## The comparison's latencies

A later run of the same harness did not reproduce NATS's 276 and 110 ms, so the documentation no longer has its latencies.

| System | 1 shard, maximum events/s | 16 shards, maximum events/s | 12 connections: visible p99, ms | 2,000 connections: ack p99, ms | 2,000 connections: visible p99, ms |
|---|---|---|---|---|---|
| chainlog | 359,588 (302,209) | 358,889 (297,148) | 15.2 (18.7) | 6.8 (10.4) | 8.0 (12.4) |
| chainlog, `CHAINLOG_DISABLE_AVX512=1` | 258,436 (194,223) | 239,416 (213,272) | 12.1 (43.4) | 11.5 (27.9) | 14.5 (40.7) |
| chainlog baseline | 344,391 (198,547) | 300,261 (218,283) | 15.0 (21.7) | 20.6 (27.3) | 28.2 (32.8) |
| NATS, no fsync | 103,160 (92,286) | 248,385 (197,847) | 276 (2,429) | 188 (277) | 110 (330) |
| NATS, fsync | 42,953 (36,338) | 161,740 (147,833) | 3,995 (5,110) | 762 (2,027) | 688 (6,787) |

The median run of each cell had at most 0.5 stolen cores, and the worst 2.9. All but the first column are from a second series, because 1 to 8 cores were stolen in most runs of the [first](baseline.md). There, 16 shards reached 260,260 against 123,675 for NATS with fsync, and the visible p99 from 2,000 connections was 243 ms. NATS often queues at this rate here, so its latencies are not typical of it; its best run with 12 connections had 12 ms.

## Conditions of the other runs

- One binary's maximum rate changed by half within a minute. A first touch of a memory page costs about 3 µs, which short runs of new processes include.
- At 40,000 events/s, the worst runs had a process that stood still for 50 to 200 ms in a garbage collection ([batching.md](../decisions/batching.md)). Single runs with 2 to 5 stolen cores had a visible p99 of 27 to 51 ms, and with more, up to 660 ms.
- 250,000 events/s fitted only because a delayed Writer sends several events in one request. With 8 views, nodes, views and writers took 16.2, 2.9 and 8.2 cores. Without AVX-512, one run had 66 errors and a visible p99 of 5.4 s.
- In the restart of 500 views, the views took 19 to 20 cores, and the machine was saturated.
