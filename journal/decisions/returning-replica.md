# A returning replica, and slow relays, in the stripes

## A replica that catches up

On separate machines, the slowest view was 2.9 s behind 5 s after a killed node returned. Such a replica accepts members while it still applies its backlog, and striped
every page that it applied. So views that had those pages received, hashed and forwarded two stripes at several times the shard's rate, on machines that were 70 to 88% busy.

| Option | Verdict |
|---|---|
| Skip pages whose timestamps are old | Depends on the clock, and skips pages that all replicas committed late |
| Compare with the members' `newest_position` | It includes unverified fragments, so one relay could stop all stripes |
| Each child tells its parent what it has | A message for each edge and page |
| Members report their verified position; skip what more than half of the machines have | Chosen |

A replica that has caught up compares with each member's report before the latest. Otherwise one that is a few milliseconds late would withhold the spare stripes.

Simulation of a 12 s outage and a catch-up at five times the rate, one run each:

| Views | Peak egress of all views over 500 ms, relative to normal: before, after | Slowest page, ms: before, after |
|---|---|---|
| 19 | 1.51, 1.01 | 12.2, 9.1 |
| 40 | 1.26, 1.02 | 9.1, 9.1 |

The simulation charges no CPU for a fragment. It reproduces the traffic, but not the 2.9 s, so that this traffic caused them is an inference.

False reports from most machines stop the stripes, and the other views repair. That is a documented limit: a signed head in each report would prove
only that the position exists, and those machines hold most relays, so they could force the same repairs by withholding fragments.

## Replacing slow relays

A stalled edge penalized both ends. Two slow relays thus penalized up to 16 children, of which many relayed other stripes, and several trees took the same substitutes at once.
Now only the parent is penalized if its edges to most machines stall. Seeds 1, 66 and 70 took about 100 ms a page; they now take at most 9.7, as do seeds 2 to 30.
The cost: machines that are most of a relay's children can displace it without a penalty of their own.
