# Where a receipt's time goes on separate machines

## Question

With the busiest country's load on separate machines, c66c6c6 took 44 ms for a receipt on a network of 2 ms. On one machine the nodes' stages sum to 8.5 ms,
and loopback has no queues. Which stages hold the rest, and how much of it do the writers' packets cause? The smallest set that answers this has that country's
three nodes, its writers' machines and a few views.

## Method

Commit 4752769. Three nodes of 8 cores, six writers' machines and eight views' machines of 4, all virtual AMD EPYC without AVX-512, joined by a tunnel in user space.
`bench plan --only-countries nl --shard-count 200 --rate 250000 --writers 20000 --keys 9000000 --views 435 --warmup 5s --duration 20s --trace`: 15 shards,
49,668 events/s, 3,984 connections and 47 views, 19 of them on the busiest shard. One run each; means in ms. No run had a violation.

## Result

| Stage | Busiest shard | Other shards | Busiest, 14 connections | Floor, estimated |
|---|---|---|---|---|
| `schedule` | 1.1 | 0.6 | 0.7 | 0 |
| `writer` | 8.7 | 7.4 | 12.5 | 2.5: one round trip, a signature and two checks |
| `queue` | 1.0 | 12.6 | 1.8 | 0 |
| `check` | 0.8 | 0.5 | 3.0 | 0.3 |
| `replicate` | 16.8 | 10.6 | 22.2 | 5.5: three hops and one sync |
| `apply` | 0.7 | 0.1 | 1.4 | 0.3 |
| `head` | 2.5 | 6.4 | 8.9 | 1.1: one hop |
| `respond` | 0.9 | 0.6 | 1.1 | 0.2 |
| `delivery` | 5.9 | -1.4 | 17.3 | 3 |
| `slowest_view` | 9.1 | 1.0 | 49.7 | |
| Ack p50, p99 of all shards | 28.5, 111 | | 43.9, 148 | |
| Visible p50, p99 of all shards | 39.4, 153 | | 72.2, 465 | |
| Cores that the nodes lost to the hypervisor | 0.8, 0.1, 0.1 | | 2.8, 1.8, 0.3 | |

- Replication is half of the busiest shard's receipt, at three times its floor. A node synced 287 times a second, for 2.2 ms each.
- Quiet shards spend 19 of their 39 ms in `queue` and `head`, which is where rounds wait.
- A node's machine used 1.8 cores in user space and 2.3 in the kernel. The node itself used 2.7, and allocated 270 MB/s.
- A plain TCP echo with the same 40,000 requests a second on 3,200 connections had a p50 of 2.3 to 2.5 ms on four of the six clients, and 4.6 and 11.4 on the others.
  So the writers' packets alone do not fill the network's queues.
- The run with 14 connections was meant to show the gain of fewer packets. It shows nothing, because the nodes lost five cores to the hypervisor in it.
- In a third run, with profiles, one node lost 4.9 of its 8 cores. 59,357 appends failed although two nodes were healthy. Slow machines are thus the normal case here.

## Second question

One machine with emulated delays shows a gain from node-wide rounds, but has neither the hypervisor's stalls nor the older cores' caches. Do rounds, admission by delay
and the new curve arithmetic gain on the same 17 machines, and does a healthy node get a verdict of slowness there?
