# Budgets and deadlines

## Problem

Each limit covered one symptom, and callers without a grant shared it with writers. `TestStalledCallersHoldBoundedMemoryAndBlockNoClient`
and `TestIdleConnectionsAboveTheDescriptorLimitStopNoServer` measured a node's peak memory, on a busy 32-core machine:

| Load | Before | After |
|---|---|---|
| 64 frame headers that declare 16 MiB | No large append completes | Appends complete; 138 to 151 MiB |
| 200 truncated error frames | 4,224 MiB | 165 to 174 MiB |
| 5,000 incomplete bodies of 60 KiB | 1,027 MiB | 434 to 533 MiB |
| 400 unread responses of a reader | 5,643 MiB | 797 to 807 MiB |
| More idle streams than descriptors | The node exits | It serves |

## Options

| Option | Result |
|---|---|
| Refuse at a limit | Whoever fills it first keeps it until a timeout. |
| Always evict the oldest | A fleet's restart would abort its own downloads. It is used only for callers without a grant. |
| A share for each address | Clients behind one address would share it with anyone there. |
| Wait, and evict only what stalls; a share for each key | Chosen. |

Only the last was built. One type, `budget.Pool`, covers all five resources.

- A response is reserved after the handler's wait and before its read. Reserving at the start would let long polls fill the pool, and
  charging only afterwards would let hundreds of handlers allocate at once.
- The server does the TLS handshake itself, since net/http has no hook between the proof of the key and the first request.
- A frame of up to 64 KiB takes no lease; its read stores one timestamp. `BenchmarkPolledFrameRoundTrip` took a median of 35.8 µs of CPU a
  frame before and 34.8 µs after, in five alternating runs that ranged from 31 to 44 µs.

## Wrong guesses

- Only the periodic sweep evicted for waiters at first. The accept loop has one waiter at a time, so it admitted two connections a second. A waiter now evicts when it arrives.
- Halving the connections without a grant, from 2,048 to 1,024, took a view from 516 to 328 MiB, but did not lower a node's peak.

## Checkpoint states

A state travels in parts of 2 MiB, each a call with its own budget and timeout. One streaming call would have needed separate accounting,
and the client's hedging would have downloaded it from every replica. All parts come from one replica, so a wrong hash names it.

A checkpoint sorted the grants three times, and rebuilt three maps if one grant had ended. They now stay in order, are pruned
individually, and are hashed in chunks. `BenchmarkCheckpoint` with one processor, at a load average above 100: 1.63 s before and 0.22 s
after for 200,000 grants; 13.5 s and 1.35 s for 1,048,576. The format's state hash is flat, so the cost stays linear.
