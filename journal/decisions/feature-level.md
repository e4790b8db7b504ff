# One feature level for each country

## Problem

Splits, country-wide revocations and epochs are new entry kinds. A program of c66c6c6 decodes such an entry as malformed, computes
another chain hash, and reports the log as forged; a replica of it would diverge. Conditions had solved this with one flag for each
feature in the pings and in every shard's Raft membership. That covered no client, and would have needed three more flags.

## Options

| Where the level is | Result |
|---|---|
| A number in each shard's Raft membership, raised by its leader | Rejected. It starts when the last node restarts, whatever the 20,000 writers run, and no client or auditor can read it. |
| An entry in every shard, and part of the verdict | Rejected. `finalize` could stop halfway, and a shard without a majority would block it. |
| One change in the registry, applied at admission | Chosen. One entry, which every node and client already verifies. |

Admission suffices because decoding is never gated: once all nodes run the new program, any of them can apply a new kind. A node
whose registry lags answers `not_ready`. The first plan was `unsupported_version`, but that is final, and a client that has just
read the new level would have given up.

## Telling an old client from a generic one

| Option | Result |
|---|---|
| A new wire version in the ALPN name | Rejected. New clients could not talk to old nodes during the upgrade. |
| A required header on every HTTP request | Rejected. It breaks every `curl` and gRPC program that follows `api.md`, none of which decodes an entry by itself. |
| An optional statement; without one, a framed stream or a certificate that the libraries generate counts as level 1 | Chosen. |

That misses one case: the TypeScript client reads the registry without a certificate, and would report the `configure` entry as forged.
So in an upgraded country, `Read` of the registry needs the statement from everyone. In a country that started at the level, no
earlier program ever worked, so nothing is required there.

Relays have no gate. An old view loses its trees and its staleness confirmations with its connections to the nodes, and applies nothing
that fails its chain hash.

`finalize` does not wait for old clients. One forgotten scanner would otherwise hold back the fixes for the whole country, and a node
sees only the clients that happen to be online.

## Removed

The membership's two flags and `condition_support.go`. The bits are still written as set, since nodes of c66c6c6 read them during
an upgrade. A ping without them now ends its connection, so an earlier node joins nothing.

| Removed test | Replacement |
|---|---|
| `TestConditionsStartOnlyAfterEveryReplicaSupportsThem`, `TestSpellingHashesAreProposedOnlyAfterEveryReplicaSupportsThem` | `TestNodeThatCannotEvaluateConditionsIsNeverAlive`, and the conditional appends of `TestPreviousReleaseUpgradesOneNodeAtATimeUnderLoad` |

The level takes one of the 1,000 changes of a registry's genesis, so a new country starts with one shard fewer at most.
