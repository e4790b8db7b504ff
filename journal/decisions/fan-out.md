# Fan-out of pages and chunks

## Problem

The busiest shard makes 34 MB/s and has 200 views. A test machine sends 200 to 400 MB/s in all, and one stream carries 26 to 260 MB/s. After a deploy the same views need a snapshot each, and the tail since its checkpoint.

## Shapes

| Shape | Replicas send, for 200 views | Hops | Verdict |
|---|---|---|---|
| Every view reads from a replica | 6.8 GB/s; 4.8 compressed (calculated) | 1 | Impossible on these machines |
| A fixed tier of relay processes | One stream for each relay | 2 | About 25 more machines at 200 MB/s each (calculated), sized by an operator. Kept as an option: `chainlog relay`. |
| A tree of fixed degree among the views | Constant | log n, on quiet shards too | First rejected, for hops that gain nothing. Now chosen between machines (see "The shape of the tree"). |
| A tree that grows only past an egress budget | The budget | 1 on a quiet shard | Chosen first. It remains for subscribers that do not relay, and on loopback. |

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

## The shape of the tree

The slowest of 200 views decides the p99, and it was still seconds. A test of 12 machines with plain TCP showed what a tree may ask of them:

| Load on each machine | Result |
|---|---|
| One stream, unpaced | 43 to 241 MB/s; under 80 for 22 of 36 pairs |
| One stream of 24 MB/s | p99 of 1 to 12 ms above the minimum, with two exceptions of 37 and 111 ms |
| Three streams of 24 MB/s | Under 20 ms from 11 machines; from the twelfth, 220 to 1,100 ms within 3 s |

So a machine can feed two others. Reading the redirect code against that found three faults:

- Redirects chose among all of a relay's subscribers, and most of those are on its own machine. Each had its own budget and the same link.
- The views of one machine asked different followers, so the machine received the shard twice or more.
- Every view joined an idle replica, and the tree grew by shedding, a level each second, after the load had arrived.

Now the fan-out between machines is fixed from the start, a replica remembers each machine's first relay, the views of a machine ask the same replica, and redirects go to the smallest subtree. With that came reports from subscribers, by which a source drops a stream with a standing queue; pages of at most 192 KiB, so that a burst is pipelined through the hops; pacing at the replica only; and forwarding before the relay's own rows are updated.

One shard at 40,000/s from 100 connections, 72 views on 24 machines of 4 cores, in one sitting:

| State | Ack p50, p99 | Visible p50, p99 | Changes of source, warm-up included |
|---|---|---|---|
| Before | 87, 371 ms | 519, 2,166 ms | 54 |
| All of the above | 24, 55 ms | 96, 355 ms | 7 |

The changes came together, so their own gains are not known. The first row's leader also lost 42% of its CPU time to the hypervisor, which overstates the gain.

A later run had bursts of receipts, and showed a storm: every descendant of a slow link saw heads ahead of its pages, and left its healthy parent. A consumer now waits 500 ms longer for each relay above it. The next three runs had no such change of source.

Forwarding on receipt, before verification, would save about 1 ms a hop at the median, of 4. It was still not built.

## Standbys

A trace of each page at each view then showed what remained. A typical hop took 4 ms, with a p99 of 10 to 25. But about once a minute on each link, the delay rose by 100 to 140 ms within 200 ms and drained again, which looks like the tunnel's own congestion control halving its rate. A follower's heads also trailed the leader's by 57 to 127 ms at the p99. With 30 machines, one of them is in such a dip for a few percent of the time, and a change of source (15 ms for each level of redirects) starts too late.

| Option | Verdict |
|---|---|
| Two full streams for each machine | A machine cannot send four |
| A second connection to the same parent | Four parallel streams split as if the tunnel had two paths, so half the links would gain. It does nothing for a slow parent or follower. Not built. |
| A leaf as a standby, which sends what the subscriber has not reported within 20 ms | Chosen. Half of the relays are leaves, and their links are idle. |

Three runs in one sitting, on the same 24 machines. The last two columns are over the machines, of each one's p99 from the receipt to its slowest view.

| Run | Ack p99 | Visible p50, p99 | Median machine | Machines above 100 ms |
|---|---|---|---|---|
| Standbys, 100 connections, directly after the warm-up of memory that is described below | 148 ms | 108, 427 ms | 195 ms | 22 |
| None, 100 connections | 36 ms | 75, 196 ms | 121 ms | 16 |
| Standbys, 3,200 connections | 85 ms | 63, 161 ms | 67 ms | 3 |

The first run's receipts stalled for up to 135 ms, and a burst crosses every link at the link's speed, which no standby helps. The other two differ in their connections, so the gain rests on one imperfect pair. In the last run, standbys delivered 0 to 9% of a machine's records.

Two of its three slow machines had most likely found a standby only in their own tree, whose follower was the one that trailed. Now the subscribers of a replica prefer the other tree, and the deeper ones their own, which leaves the former room. That change was not measured alone. With it, 200 views on 30 machines had a p99 of 46 to 145 ms from the receipt, by machine, with a median of 72.

## What is left

- A subtree moves whole and lands at the first free position, so a tree of 4 levels had 7 after a few drops. The deepest machine took 62% of its records from its shallower standby.
- A machine that the hypervisor starves sets the p99, whatever its source.
- After an outage, the backlog drains only at the links' reserve: about 0.4 s each second.
