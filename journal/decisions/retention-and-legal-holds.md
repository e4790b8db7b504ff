# Retention and legal holds

## Problem

Events are kept for years and must then be deleted, except those of keys in a legal case. Only `erase` existed, by hand, and nothing
could protect a key from it. Erasure is final, so being late is cheap and being early is not.

## How retention erases

| Option | For | Against |
|---|---|---|
| One tombstone for a range of positions, with exempt keys | Constant size | Views' row hashes, snapshots, the erasure index, position lists and history files all find a tombstone by key hash. Each would need a second rule, in two languages. Not built. |
| Whole-key tombstones | One target a key, and no row is rebuilt | They cover later events too, and the verifier cannot know that a key has none. A reused container would never be erased. Not built. |
| A signed agent that runs `erase` | No new format | A standing `erase` key beside every shard, and no verdict on age. Not built. |
| **Unsigned tombstones with one target an event** | Nothing that applies a tombstone changed | About 24 bytes and two index postings an event, and views rebuild the rows that are still live. |

The verifier keeps no timestamps of old positions, and a list of them would grow in every checkpoint. So a `cutoff` entry proves one record's timestamp
by a Merkle path to the frontier, which the verifier has. The path goes stale only when that subtree merges, and the leader then repeats the sweep.

Each step names the one before it. A resent proposal or a deposed leader's plan is therefore invalid, and `audit` can count targets without remembering them.
The cost is one commit for each 1,000 events.

A sweep skips held keys. After a release it finds their events through the key index, and reads no other record again.

## Packings under a customs hold

At first a sweep erased every due packing, so `get` of the child changed to no customs hold while its container's was open. A sweep now makes the check of `erase`,
and defers such a packing. The recorded swept position stays below the first deferred one, and the leader remembers how far it has read.

| Rejected | Why |
|---|---|
| Stopping the sweep at that packing | One unreleased hold would end retention for the shard. |
| Listing deferred positions in each cutoff | The list has no bound. Only a new leader gains, by not reading the stubs again. |
| Keeping every open packing | Most are never unpacked in the log, and would stay for good. So a hold that opens after the erasure does not reach the former child. |

## Recoveries

A restore from a backup lost a later legal hold, and the first sweep erased its events before anyone could add it again. An `epoch` entry now suspends the policy
until it is signed again. That is a verdict and not a leader's choice, since an epoch can directly precede a step that was planned without it.

## The clock

Log time is a majority's clock, but it can jump ahead for good. The recorded retention clock starts at the lower of the signer's time and log time,
and then advances only by a replica's monotonic clock. Followers keep theirs running, so an election loses nothing.

- Letting it run slightly fast to make up for outages was rejected: after a jump, it would erase early by that fraction.
- Letting `compact` sign the present time was rejected: it runs from timers, on machines that share the nodes' time source.
- So an outage delays erasure until `retention set` is repeated, and `status` reports a lag of over a day.

The leader alone measures the monotonic time. A verdict cannot depend on the followers' clocks, so a compromised leader, which also chooses timestamps,
can erase early where a policy exists. Requiring signatures of a majority on each cutoff would close that, but a shard's verifier does not know its replicas.

## Holds

- Permissions: one bit was left, and no existing grant would have had it. Placing needs `configure`. Releasing and setting a policy need `erase` too.
- Ports: a key hash includes the shard ID. Recording the key itself would keep it in the log for good, and refusing splits would block new ports for years.
  A port inherits each hold without key hashes instead, and that covers every key until the hold is added there.
- Releasing a port's hold ends the country shard's only if it was added through that port. At first, clearing an inherited hold from a new port ended the original too.
- Containers are in payloads, on which no verdict may depend, so the command lists them.

## Tests

The model test draws events, holds, releases, policies, restarts, crashes within a sweep and jumps of all wall clocks, and checks each target against real time.
It failed for each of five mutations: the wall clock in place of the monotonic one, log time in place of the signer's, no check of holds in the verifier,
no sweep of released keys, and a swept position that skips ahead.

## Measurements

`chainlog dev` with three nodes and two views on 8 cores, without AVX-512, on a disk that other work shared. 500,000 events of 100 bytes under 50,000 keys
were due at once, all in live rows. One Go writer appended 2,000 events a second for 6 s before the sweep, and for its first 6 s.

| Run | Sweep (the pacing allows 10 s) | `compact` afterwards | Receipt p50, before and during | p99, before and during |
|---|---|---|---|---|
| 1 | 12.9 s | 9.6 s | 6.2 and 8.5 ms | 12 and 27 ms |
| 2 | 12.3 s | 10.4 s | 6.1 and 8.5 ms | 93 and 23 ms |
| 3 | 12.5 s | 9.8 s | 6.2 and 7.9 ms | 13 and 23 ms |

No append failed. Not measured: a sweep beside peak load or thousands of views, and one of a long history in S3.
