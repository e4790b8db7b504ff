# Reads go to a view that has the position

## Problem

At [the full load](../measurements/full-load-of-8709d7a4.md), 1% of the writers' reads failed although most views of their shard had the position. Each reader knew one view.
The commands did know several, but began every call at the first address, and gave it 300 ms. So one view that lagged cost each read of a proxy 300 ms, for as long as it lagged.
Go programs had no client of a remote view at all. Behind a load balancer, a dead or starting view failed the call.

## The rule

Ask the view that answered last. Add the next address when a view refuses, fails or is late. Whoever answers first is asked first from then on.
In this first pass a view that is starting, stale or far behind refuses at once (`only_if_current`). A second pass, on other connections, waits at those addresses.

## Options

These were compared by reasoning; only the chosen one was built.

| Option | Result |
|---|---|
| A short `wait_ms` in the first pass | It needs no new field. But `wait_ms` also bounds a read of histories, and a stall of the whole shard would walk through every view. |
| The view sends a 103 response, and keeps waiting | One request for each view. But the call stays on its connection, so a load balancer never chooses again. |
| Poll `GetViewStatus` | A further timer, and stale at the moment of a read. |
| A score for each address | Rotating from the last winner has the same effect with one string of state. |
| Hedge at a latency-based delay for every further view | A read that is slow everywhere, such as one of a history, would reach six more views in 600 ms. So only the second view is asked early. |
| Drop the connection of a view that refuses | With one view, each read would cost a handshake and a replica's check just while it is behind. Two connections for an address avoid that. |

"Late" is three times the mean latency, between 10 and 300 ms. "Far behind" is [the Consumer's one signal](../../client/consumer.go), which also fails `/readyz`.

## Trust in a view's key

The proxy replaced its whole client every 10 s, so that a view whose grant had ended was not trusted for longer. That would also have lost what the client remembers, and cost one read in each 10 s a handshake.
Now a connection expires after 10 s, unless a replica has confirmed its view again in the background. Only an answer of the first pass renews it, so a connection that a load balancer gave to a lagging view ends by itself.

## What the tests showed

- A starting view now gets two requests where it got one. Two tests counted requests or connections from a view's opening on, and now wait until it serves.
- The benchmark's readers now list three views. Its read latencies at earlier commits are for one.

## Result

`bench --rate 40000 --writers 3200 --keys 1440000 --views 12 --view-machines 6 --slow-views 0.33 --slow-stopped-fraction 0.6 --warmup 2s --duration 12s`, on 32 quiet cores without AVX-512. Three runs alternated; times are in ms.

| | dc62ca92 | d68e28a7 |
|---|---|---|
| Read p99 | Infinite (240 failed), 7,131, 7,208 | 196, 83, 123 |
| Visible p99 of the slow views | 10,997, 7,366, 7,692 | 5,742, 4,725, 5,439 |
| Of the others | 1,360, 451, 651 | 254, 124, 179 |
| Ack p99 | 49, 18, 19 | 20, 17, 17 |

The commits also differ in the receive path, which explains the second and third rows. The first is this rule's, with the readers' three views: reads no longer follow the slow views.
Reads miss their target of the ack p99 plus 50 ms here, and so do the healthy views that they wait for. Two relaying views in one process do not keep up with 40% of two processors.
