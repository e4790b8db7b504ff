# Witnesses

## Problem

A first audit has no earlier head, so it cannot see that all of a country's replicas rewrote the log. The test
`TestHistoryRewrittenByAllReplicasIsRefusedByWitnessesAndFailsAudit` shows it: after every disk is restored from an old image and
other entries are appended, a plain audit passes. C2SP's witness protocol assumes one submitter for each log, and a shard has three.

## Who submits

| Option | For | Against |
|---|---|---|
| Only the leader | One request for each head. | Followers have no cosigned head unless the peer protocol carries it, and an auditor may ask any replica. |
| Every replica (chosen) | No new message, no dependence on elections. | A replica's old size is usually stale, so a busy shard costs about 6 requests for each witness and interval. |

Only the second was built. A replica follows the size in a 409 for up to 4 requests. The interval has jitter, because replicas that
started together would otherwise overtake each other in every round. The rate limit is on rounds, before the head is read: a limit
on requests would let heads age in the queue until every one is overtaken.

## Telling a lag from a rollback

A 409 with a size above the replica's head is normal when the replica lags, and is the only symptom of a truncated log. A timer
would give false alarms on a partitioned replica. The replica instead asks a majority for the commit position after the 409. Any
honestly cosigned head is at or below that, so a larger size is a conflict at once.

## The service's state

- It is keyed by registry ID and shard name, not by origin. The origin contains the shard ID, so a rewritten registry could give a
  shard a new genesis and with it an empty state.
- It is outside the data directory, which operators wipe and restore freely because replicas recover from peers. A witness cannot.
- It is one file for each shard, replaced atomically. A database would batch syncs, which a few writes a second do not need.

## Problems and metrics

A refusal is a problem in `status`. An unreachable witness is only a metric and an alert: `status --wait` gates rolling restarts, and
another organization's outage must not block them.

## Other implementations

`filippo.io/torchwood` v0.6.1 keeps its witness in an internal package, so the tests run its `litewitness` and `witnessctl` commands,
which `go.mod` lists as tools. They need no cgo. The first build took 41 CPU-seconds, mostly SQLite translated to Go. It answers an
unknown origin with 403 where the specification has 404; both count as a rejection.
