# A journey in one proof

## Problem

A history file covers one key in one shard, and has no time. For a pallet in a held container it said "complete, 0 events". Nothing told the auditor that a port or a container was left out.

## Options

| Question | Option | Result |
|---|---|---|
| The file | A list of history files | Not built. Each repeats the registry and, for a port, the country's history, under heads that may differ. |
| | **One registry for each country, one head for each shard** | Chosen. The histories under a head pass the checks of a history file. |
| A head's time | Its last record, redacted | Not built. It discloses another party's grant, or its event types and key hashes. |
| | **The inputs of its chain hash** | Chosen. It discloses the signer's key and a digest. |
| The containers | The prover lists them | Not built. The verifier has to derive them anyway. |
| | **The verifier's error names the missing keys, and the prover adds those** | Chosen. The two cannot disagree. It verifies the file once for each level of containers. |
| The answer | Reduce the rows and merge them | Not enough: a port's release can lift a hold of its country's shard, which `Reader` decides from the log. |
| | **`Reader`, with the proof as its rows and its log** | Chosen. The file therefore has the splits and epochs of a country's shard. Those also expose a registry that predates a port. |

The required shards are an input of `verify`, not a member of the file, since the prover writes the file. Requiring every country of the trust file by default would refuse almost every journey, so `verify` names the absent ones.

## Checks

`TestJourneyHasTheCustodyThatGetGives` compares `verify` with `get` during 60 random packings, hand-overs, holds and erasures in three shards; 25 seeds agreed. The recovery tests in `test/split` now check both.
The comparison under an unlisted spelling found that `get` listed an erased hold twice, which is fixed.

## Time

`chainlog dev` with three countries of three replicas, on 8 cores without AVX-512 that the commands shared. Six ports had 50,000 entries each, and two of them had inherited from a seventh shard.
An SSCC was in a container on a vessel, with 125 events in a file of 283 kB.

| Command, with its process start | Runs |
|---|---|
| `prove 'nl/*,be/*,de/*' --with-containers` | 0.31, 0.23, 0.21, 0.17, 0.17 s |
| `verify` | 0.05, 0.04, 0.05 s |

Round trips between countries, and evicted segments, were not measured.
