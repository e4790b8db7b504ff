# The server's hot path

Two 32-vCPU AMD EPYC virtual machines were used, each with all three replicas on one disk. Machine A was quiet and has
no AVX-512. Machine B has AVX-512 IFMA, but other work kept about 25 processes runnable, so its latencies mean little.
Runs lasted 3 to 7 s. Figures for A are medians of three runs unless a range is given.

| Name | `chainlog bench` flags |
|---|---|
| maximum | `--rate 0 --connections 12 --views 0 --payload-bytes 512 --server-cpus 0-11` |
| 40k, 10k | `--rate 40000 --writers 2000`, and the same at 10,000 |
| lone | `--rate 100` |
| overload | `--rate 80000 --views 0 --timeout 3s --server-cpus 0-3` |

## Where the time goes

| Run | Result | Limit |
|---|---|---|
| maximum, A | 106,000/s on 11 cores | CPU: 104 µs an event over three replicas. The library's batch check takes about 20 µs on each. |
| maximum, B | 217,000 to 232,000/s on 7.1 to 7.7 cores | The disk. Each event is written six times, about 0.9 GB/s, and a log write with its sync takes 21 ms. CPU is 32 µs an event, so 12 cores would carry 375,000/s. |
| 40k, A | visible p50 10.7 ms, p99 33 ms | The sum of the stages below. |
| lone, A | receipt p50 1.7 ms, of which 1.1 ms in the leader | The log write and sync take 0.55 ms. |
| 200 shards at 20,000/s in all, A | receipt p50 20 to 24 ms on 11 of 12 cores | A proposal holds one or two entries, and costs 14 messages, 3 head signatures and 3 checks of them. |

Timers in the leader on A gave these medians, in ms:

| Rate | First entry's wait for a batch | Signatures | Replication and apply | of which log write and sync | Delivery |
|---|---|---|---|---|---|
| 200/s | 0.03 | 0.07 | 1.0 | 0.55 | 0.003 |
| 10,000/s | 0.7 | 0.3 | 1.2 | 0.5 | 0.2 |
| 40,000/s | 1.8 | 1.1 | 2.3 | 0.7 | 0.3 |

## Changes, each by itself

| Change | With | Without | Kept |
|---|---|---|---|
| Shares of 16 signatures instead of 64 when there is no accelerator | 40k: visible p50 11.2 ms, p99 38 ms, 9.9 node cores | 19.3 ms, 58 ms, 9.1 cores | Yes. Shares of 8 gained nothing more. |
| Refuse the successors of an overloaded entry unchecked | overload: 42,600/s saved, longest gap 80 ms | 32,700/s, 190 ms | Yes |
| At most two small batches in the replica | 10k: 4.7 node cores, receipt p50 3.6 ms | 5.9 to 6.0 cores, 2.9 to 3.1 ms | Yes: it trades 0.6 ms for a fifth of the CPU. A limit of 1 cost 1.3 ms more at 40k, and 4 saved little CPU. |
| One goroutine delivers results to up to 12 connections | 8,000 connections on B: 107,000 and 138,000/s | 103,000 and 131,000/s | Yes, though the gain is within the noise, and A showed none. |
| TLS records collected into 128 KiB writes | maximum, B: 217,000 and 227,000/s | 227,000 and 237,000/s with 16 KiB writes | No gain on loopback. The buffer stays because the shared delivery needs a write that does not block. |
| A heap ballast of 128 MiB in the node | 40k: no difference | | Yes, with weak evidence. `GOGC=400` in all processes took visible p99 from 49 to 31 ms, and a ballast in the views and writers took it from 38 to 31 ms. |
| The sender writes to an idle peer itself | lone: receipt p50 1.8 ms | 1.8 ms | No. Commit 2349aeb has it. |
| `GOMAXPROCS=8` for every process | 40k: receipt p50 5.6 ms, 8.5 cores | 6.6 ms, 10.0 cores | No: it would cap a node that has its machine to itself. Set it where nodes share one. |

Reading frames into buffers that the entries keep removes one copy of each entry, and peer frames above 4 KiB are
compressed except on loopback. Neither was measured by itself.

## Wrong guesses

Goroutine wake-ups were a quarter of the leader's profile, so removing hops looked like the largest gain. It changed
no latency. The timers showed why: the time was in signature batches that ran on one core, in three successive stages.

Huge pages looked like the cure for page faults. On B a first touch costs 2.7 to 3.0 µs for each 4 KiB without them and
16 µs with them, so they were not tried in the node.

## Other sizes, on B

| Case | Result |
|---|---|
| 19,000 connections that each send one event at a time | 123,000/s with the leader on 6.7 cores, a third of it in system calls |
| 200 idle shards | 0.05 core and 80 MB for each node |
| Restart of one replica with 0.6 and with 9.3 million small events | Ready after 76 and 57 ms, with 37 and 38 MB |
| The same after a kill at the maximum rate | Ready after 1.7 and 1.8 s, which is the replay of the write-ahead log |

## Not built

- Proposing before the leader has checked the signatures, which would take that stage off the receipt's path.
- Fewer messages and head signatures for each proposal of a quiet shard.
