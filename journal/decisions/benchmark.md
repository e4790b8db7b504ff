# What the benchmark measures

## Problem

The benchmark passed on one machine, while the [full load](../measurements/full-load-of-8709d7a4.md) had a visible p99 of 33 s, and independent model-run tests found conditions at 245 a second and reads at 800. It hid three things:

- Every process had its cores. The tail came from machines that lose them.
- Shards were new and unsplit, and no payload had an event time, so no view parsed one and no read or condition asked a replica.
- It gave one visible latency and the stages' means. `writer`, 35 to 45 ms, was whatever the nodes did not report.

## Slow machines

A process is stopped with `SIGSTOP` for 20 to 50 ms at a time. A CPU quota would need control groups and privileges, and leaves the kernel's work running just as a stop does.
The times are absolute, so a late wakeup of the supervisor does not change the stopped fraction.

| Cap on a link | Verdict |
|---|---|
| A pacing rate on each socket | It is no sum over a machine's connections, and covers only what the machine sends. Not built. |
| Classes on loopback, by port | A view dials its sources, so its busiest connections have no known port. Not built. |
| A namespace for each machine, with a token bucket at both ends of its link | **Chosen.** It needs no privileges and no change of the product, and the kernel removes it with the processes. |

A capped run has a bridge in place of loopback, with an MTU of 65,000 so that a packet costs about the same. Without a cap there is no namespace.

## The production workload

The state is built with the operator's own calls: `shard create`, appends and a checkpoint. Only the existing `initial_log_age` backdates it. Each writer process then reads both logs, and fails unless the shards are over a day old and every key has an event.

- **A condition's value.** A read before each would make 5% of the appends reads, where the load has 1%. A constant 0 would always fail. So a process uses the last position that it has learned from the history, a receipt or a refusal.
  That value was once true and positions only grow. A refusal is therefore right exactly if it names a later event of the key, which the log decides without any clock. 1% of the conditions failed at 1,000 events/s, and 40% under an overload of 7 s.
- **A condition must not slow the generator.** `AppendIfAsync` waits for a request to the nodes, so each runs on its own goroutine. Otherwise the open loop would close at the rate of conditions, and hide that limit.
- **Packings choose their container uniformly.** By Zipf's law the busiest container would be repacked about 35 times a second at 40,000 events/s. Hand-overs do follow that law, so busy keys and their contents exceed the 32 facts of a row.
- A test feeds each generated event to the EPCIS mapper, and requires the same keys, types and bytes.

The first overloaded run showed a fault of the benchmark. Its views stopped one timeout after the load, but a Writer's timeout restarts with each receipt. So 231 of 649 reads failed, the visible p99 was infinite, and no two digests had one position.
Views now wait until the head stands still, and for the reads in progress.

## The table

Quantiles in the table cover saved events, beside the failed share. With failures as infinite, as in the summary, one failing percent would blank every cell.
"Last" needs no threshold: it counts each machine's share of the slowest 1%.

## Stages

The nodes summed the stages of one entry in each batch, and the benchmark subtracted those means from its own. That gives no quantile, and cannot divide the rest.

| Option | Verdict |
|---|---|
| Histograms in the nodes' status | They give the nodes' quantiles, but the network's is no difference of two quantiles. Not built. |
| Wall-clock times in the response | Their error between machines was 10 to 50 ms, more than the stages. Not built. |
| The time since the node's previous poll, as the wait in the socket | It is only a bound, and wrong for a node that was stopped while it waited. Not built. |
| Durations in the response, and the kernel's packet timestamps at both ends | **Chosen.** Every figure is a difference on one clock. The sums in the status are deleted. |

A Writer asks for it with `WriterOptions.Trace`. Other connections get no timestamps and keep `recvfrom`, so the default path gains a few branches and one pointer in each attempt. Neither that cost nor the cost of tracing has been timed.
