# Fan-out of pages and chunks

## Problem

The busiest shard makes 34 MB/s and has 200 views. A test machine sends 200 to 400 MB/s in all, and one stream carries 26 to 260 MB/s. After a deploy the same views need a snapshot each, and the tail since its checkpoint.

## Shapes

| Shape | Replicas send, for 200 views | Hops | Verdict |
|---|---|---|---|
| Every view reads from a replica | 6.8 GB/s; 4.8 compressed (calculated) | 1 | Impossible on these machines |
| A fixed tier of relay processes | One stream for each relay | 2 | About 25 more machines at 200 MB/s each (calculated), sized by an operator. Kept as an option: `chainlog relay`. |
| A tree of fixed degree among the views | Constant | log n, on quiet shards too | Adds hops where they gain nothing |
| A tree that grows only past an egress budget | The budget | 1 on a quiet shard | Chosen |

A relay forwards a page after verifying it. Forwarding on receipt would save that time at each hop, but a revoked reader would get the records after its revocation, and one bad source would reach a whole subtree. It was not built.

## Compression

Pages of 64 benchmark entries, 857 bytes each:

| Codec | Bytes | Encode | Decode |
|---|---|---|---|
| S2 | 598 | 0.54 µs | 0.12 µs |
| S2, better | 591 | 1.30 µs | 0.17 µs |
| zstd, fastest | 592 | 2.29 µs | 0.19 µs |

I expected zstd to gain a fifth. Signatures, keys and the random payloads leave it nothing to find.

## The live tail

27 machines, one shard at 40,000/s, 60 views, one run each:

| State | Visible p50 | p99 |
|---|---|---|
| Round-robin redirects; the load starts at once | 18 s | 24 s |
| Rendezvous hashing by host, a load that ramps, more retention | 16 s | infinite |
| Raft frames compressed; a consumer leaves a slow source; overload fixes in the Writer | 78 ms | 460 ms |

I first blamed the tree. The second run showed the links: 9 of 20 view machines kept up with the receipts and the rest stayed 10 s behind on one slow pair, while a follower's link could not carry the Raft traffic. The last row's changes came together, so their own gains are not known.

Smaller changes:

- **Encoding on first use.** Most relays are leaves, yet each copied every page into a frame and kept it for 30 s. With lazy frames and 6 s, 200 views at 18,000/s took 13.7 cores instead of 16.7. That run also had the kernel settings below.
- **One stream for each host.** A subscriber goes to a relay on its own host at any rate, because the tunnel pays for each packet. On 238 machines the top shards of six small countries went from a visible p99 of 68 to 566 ms to 40 to 88 ms. Placement and budget changed in the same run.
- **Pacing.** A feed with 4 or more subscribers writes on a common grid of 2 to 20 ms, so they share pages. Its gain was not measured alone.
- **No gain:** CUBIC instead of BBR, no slow start after idle, and transparent huge pages (ack p50 24 ms against 27).

## Restarts

27 machines, 78 views restoring 1.44 million rows under 40,000/s of 100-byte events:

| State | Until all reported ready | Replicas' share |
|---|---|---|
| A subscriber's demand is its measured rate | over 75 s | not recorded |
| A subscriber that is catching up counts as a quarter of the budget; it judges its source over 5 s; 128 MiB of retention; one chunk relay for each host | 36 s | 9.2% |

The bulk budget slowed every catch-up stream, so the streams looked cheap and the replicas kept them all. Meanwhile consumers left relays that were catching up in bursts. Now views that are close in position merge into one subtree.

A disk spool of the tail in every relay would let any late view join any parent. It was not built, because every view would write up to 900 MB that few are asked for.

That run showed another fault: views reported ready 20 s behind, having reached the head from before their replay. They now chase the head while they gain on it.

Chunks go down a binary tree that the replica assigns, with each relay fetching on behalf of its children. On 238 machines, replicas sent 6.9% of all bytes, the live tail included.

## What is left

The slowest of 200 views decides the p99, and a consumer leaves a source only when its backlog grows. Choosing sources by measured delay is the next step.
