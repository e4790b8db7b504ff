# One country on separate machines

## The questions

On one machine the receive path, the choice of replicas and slow machines can only be imitated: loopback has no delay, and a first touch of a page is cheap.

1. With the slowest replica left out and the fan-out's dead ends removed (dc62ca92), what do receipts and the slowest view take, beside 8709d7a4 on the same machines?
2. Which part of the former `writer` stage is large there, and what does a slow machine's view spend its time on?
3. What does a node's death and return cost at that load?

The smallest cluster that has shown the tail is the busiest country with a third of its views' machines: 34 machines with 148 cores.

4. Does the production workload, which failed at 8709d7a4, run there at b37923e6, and what do the new receive path and admission change?
5. At b0d873c0: T1 and T2 in three runs that alternate with 8709d7a4, and how long do the views' restarts take, with caches and with empty disks?
