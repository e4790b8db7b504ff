# Where a receipt's time goes on separate machines

## Question

With the busiest country's load on separate machines, c66c6c6 took 44 ms for a receipt on a network of 2 ms. On one machine the nodes' stages sum to 8.5 ms,
and loopback has no queues. Which stages hold the rest, and how much of it do the writers' packets cause? The smallest set that answers this has that country's
three nodes, its writers' machines and a few views.
