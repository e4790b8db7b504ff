# The CPU of an event in a saturated node

## Problem

Without AVX-512, a replica took 11 to 12 µs for an event of 512 bytes, and one shard left a quarter of its cores idle.

A count for each replica found no repeated verification, and no compression on loopback. But the Merkle tree was hashed three times: by the verifier, leaf by leaf;
by storage, for its tiles; and by the commit queue, for receipts.

A log of one shard's batches showed the other limit. The leader checks one batch at a time, and that stage was never idle: 1,189 entries took 3.7 ms, or 320,000 a second.
The batch was cut into 12 equal shares, and waited for the last thread to get a core. It then ran the Raft step, with three copies of its bytes, on the same goroutine.

## Method

The figures are from changes to 9733fbd, which 3ec91b88 holds.

`bench --rate 0 --shared-client --connections 12 --views 0 --payload-bytes 512 --warmup 2s --duration 4s` without AVX-512, alternating, on 16 reserved cores. Tests loaded the host's other
cores and its disk, and one binary varied by 10%. CPU is for one event on one replica.

## Changes

| | Change | Effect |
|---|---|---|
| A | The caller checks entries too, and each worker claims the next 64 when it is free | The `check` stage fell from 3.4 to 3.7 ms to 3.0 to 3.1 in three runs |
| B | A large batch's Raft step runs on its own task | `check` 2.9 to 3.0 ms |
| C | The applier predicts a batch's chain and tree, and hashes each level together. Storage and receipts reuse that tree | Storage's tree builder, 2% of the profile, left it |

With the nodes on 12 cores, A and B did not raise the rate: the writers then took part of those cores. With the nodes on 10:

| | Before | A, B and C |
|---|---|---|
| One shard, thousand events/s | 254, 251 | 275, 288 |
| CPU, µs | 10.7, 10.7 | 10.0, 9.3 |
| 16 shards | 251, 189 | 289, 237 |
| CPU, µs | 11.7, 14.1 | 10.2, 12.3 |

None of them changes a message. A batch with a refused entry hashes the entries behind it twice, which costs about 0.3 µs for each.

## What gained nothing

- **Shares of at least 64 entries in place of 16**, to save each share's field inversion and stack growth: 256,000 and 290,000/s, at 10.6 and 9.3 µs.
- **Prefetching** the prepared entries before the chain hash, and their bytes before the copy into a segment. Storage's append fell from 4.8 to 3.3% of the profile, and the prediction rose
  from 5.2 to 6.6%. The rate was 307,000 and 313,000/s against 318,000 and 329,000, on a commit that also has [cheaper signatures](curve-arithmetic.md).

What remains is flat: signatures 34%, decoding and digests 11%, system calls 10%, copies 6% at a dozen sites, and allocation 6%.

## The tail of quiet shards

`bench --rate 3000 --writers 400 --shard-count 200 --views 400 --warmup 4s --duration 4s` had a p99 of ten times its median. `--timeline` showed the worst second at the first wipe of the log,
10 s after the nodes' start. A wipe asked all 200 shards at once to release their records. Each then synced its segment, its index and two state files, and the log's syncs queued behind them.
Wipes recur four times in each erasure deadline, and after compactions.

A wipe now asks two shards every 20 ms, or more if that would take over 2 s. It waits for no shard before it asks the next, so one that is stuck delays no other's release.

| Two alternating runs | Visible p50, ms | Visible p99 | Nodes' cores |
|---|---|---|---|
| All at once | 8.4, 8.2 | 111, 141 | 4.7, 4.9 |
| Spread | 8.3, 8.1 | 17, 18 | 4.3, 4.3 |
| Spread, and steps start the log's sync without their bound of one flush in 1 ms; not kept | 7.9, 8.0 | 27, 33 | 4.6, 4.5 |

A spread wipe may have ended after those 4 s, so the fall in CPU is doubtful. With `--duration 9s`, the visible p99 was 295 and 235 ms at once, and 179 and 13 ms spread,
on 3.8, 3.7 and 4.3, 3.7 cores. Tests shared the disk. In two earlier pairs they saturated it, and the p99 was 233 and 292 against 243 and 183.

The cost is that `compact` returns, by these constants, up to 2 s later on a node with 200 or more active shards, and 0.14 s later with 15.

The median is unchanged. By the code, an entry waits for a round and then for up to four flushes that are 1 ms apart: the follower's write, its acknowledgement, the commit index and its head signature.
Removing [that bound](append-path.md#a-bound-on-the-rate-of-flushes) gains 1 to 2 ms, and raises a CPU cost that is already above that of c66c6c6.
