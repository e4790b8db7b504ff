# Integrating Raft

## Problem

Each shard needs one order, a receipt after one round trip and one fsync, failover well under a second, and
nearly no cost while idle, for 200 shards on a node. The same logic must run in a deterministic simulation.
`go.etcd.io/raft/v3` provides elections, log matching and flow control. This entry records what
`internal/replica` does differently from the library's usual use, and why.

## Decisions

**Effects as data.** `Replica` takes calls and returns messages, WAL records and committed batches. It holds
back whatever must wait for a sync, so the node cannot get the order wrong. The `Applier` is a separate type
because verification is the expensive part and must not delay acknowledgements.

**Asynchronous writes, with messages held until the term is durable.** The synchronous mode allows one
outstanding write, so an fsync would stop the shard. The asynchronous mode, as documented, lets a candidate
win before its own term is on disk; after a crash it wins that term again and the log forks. Holding every
message behind the write of the term and vote closes that, and an established leader still replicates during
its own fsync.

**Followers never tick the library.** Its election timeout comes from `crypto/rand`, and needs heartbeats for
every shard. One `Monitor` per node pings each peer every 50 ms. A broken connection or 350 ms of silence makes
followers forget the leader and campaign, 30 ms apart in a fixed order. Silence is counted only while the
process runs, and pre-votes need a majority that has lost the leader too, so a stalled machine or one bad link
elects nobody. A ping also says whether its sender hears the recipient, which exposes one-way partitions.

**Heartbeats only while something is outstanding.** Responses carry the follower's commit index, and the leader
stops once every live follower has it. One heartbeat every 5 s remains, for a replica that hangs on a live node.

**Self-clocked proposals.** A submission is proposed at once unless two entries are uncommitted; then it waits
for a commit or for 1 MiB. A proposal has one timestamp: the latest time that a majority of clocks has reached.

**Snapshots bypass the library.** It acknowledges a snapshot on receipt, but ours names only a position and a
chain hash, and the records still have to be fetched. The leader repeats the few bytes after each heartbeat and
keeps no transfer state. The follower builds a new `RawNode` once the records are durable. The stored apply
point doubles as the local snapshot, so the WAL holds none.

**Every WAL record repeats the small state** (Raft ID, term, vote, commit index, disk epoch: about 50 bytes).
A shard then needs only its newest record and those with unstored entries. Before an old file is deleted, an
idle shard rewrites one small record and a busy one nothing.

**Single membership changes, applied at commit.** Each change carries the whole resulting membership. Joint
consensus would save one round trip per replacement and double the cases in the restart rule.

**Own message encoding.** Protobuf would copy each entry once per follower and again on decoding. Messages and
WAL records are lists of slices that share the entry's bytes, and decoding aliases the frame. The library's own
copy of each proposal remains; the buffer that it copies from is reused.

**Handover.** A leader transfers when its own disk has delayed receipts for a second ([leader-disk.md](leader-disk.md)). The preferred leader
asks for the leadership itself, because only it knows whether its disk was slow lately.

## Measurements

`go test ./internal/replica -bench Replication`: CPU of all three replicas' Raft halves together for 700-byte
entries, with one copy per frame and without signatures or I/O, on one core of a busy 32-vCPU AMD EPYC.

| Entries per proposal | Per proposal | Per entry |
|---|---|---|
| 1 | 42 µs | 42 µs |
| 40 | 66 µs | 1.6 µs |
| 1,000 | 381 µs | 0.38 µs |

At 400,000 entries/s that is 0.15 core for the whole group. Proposals are what costs, not entries.

The limit on uncommitted proposals, in the simulation: 1,200 Poisson arrivals at 10,000/s, with a round trip and
an fsync of up to 1 ms each.

| Limit | Receipt p50 | p99 | Proposals |
|---|---|---|---|
| 1 | 2.24 ms | 3.16 ms | 86 |
| **2** | 2.08 ms | 2.83 ms | 151 |
| 4 | 2.07 ms | 2.74 ms | 276 |
| none | 1.87 ms | 2.46 ms | 1,200 |

Each proposal also costs every replica a head signature and its check, so 4 doubles the fixed cost for 0.1 ms.
The same comparison on real processes was inconclusive: other load on the machine moved p99 by more than 2x
between equal runs.

Receipt gaps in the simulation, with a round trip and an fsync of up to 1 ms each, three seeds:

| Fault of the leader | Gap |
|---|---|
| Killed | 7 ms |
| Disk stalled | 255-259 ms |
| Paused, powered off or cut off | 316-364 ms |
| Can send but not receive | 304-348 ms |

On real processes at 40,000/s, on an oversubscribed machine, one run each of `chainlog bench --rate 40000
--duration 6s --leader-signal KILL` and `STOP` gave gaps of 124 ms and 327 ms.

Three real nodes with 200 idle shards and no views used 0.07 to 0.09 core each, and led 67 groups each, registry included.
That was so again 10 s after one of them was killed and restarted.

## What went wrong

- One fixed campaign order gave all of a dead node's shards to the same survivor: 133 leaders against 68.
  Half of the shards now use the reverse order, which gives 101 against 100.
- When a follower has lost acknowledged entries, the library answers each rejection with the same append at
  once. With duplicated messages that grew without bound. The leader now ignores such a rejection.
- A replica whose registry lacked the newest replica set signed heads under the previous one, which had ended
  (seed 8,343). The active set is now part of the Raft membership, and a replica that does not know it
  publishes nothing.
- The library answers ReadIndex on a single voter without a commit in the current term, which can be stale after
  a restart. The replica checks this itself.
- A replica with more records than the leader, as after a `recover` without it, answered each snapshot, which the
  leader repeated at once. Each heartbeat started another such loop. It showed as one seed that took 25 s, in the
  simulation without the restart rule. Such a replica now does not answer.
- The library panics on input that only a malicious peer sends. A test that forges well-formed messages found terms
  that overflow, memberships without voters or with repeated IDs, and joint or unknown configuration changes, in
  about two thirds of its seeds. All are now rejected or ignored, and 30,000 seeds of 300 messages pass. Recovering from
  the panic was the other option. It would leave a replica stopped after an honest bug, which a restart heals.
