# Journeys, watch, the change feed and abandoned heads

Model-reviewed: d554a04, 341d8df, ccba9f8, a90784b, 208cd17 and 8aae113, and the guides as a new user reads them.

## Defects, each fixed after its test failed

| Defect | Test |
|---|---|
| A consumer ignored any conflicting head that lacked its own epoch, even one with an equal or later epoch. Two histories with an epoch each could ignore each other. | `TestHeadWithAnEqualOrLaterEpochIsAFork` |
| An ignored head that was larger than the current log counted as lag. The consumer replaced its source about every 2 s, until the log would reach that size. | `TestAbandonedHeadNeitherStopsAConsumerNorReplacesItsSource` |
| At its deadline, `ReadChanges` passed on a faulty source's `chain_mismatch`, which tells the caller to discard its copy. | `TestFaultySourceIsNotReportedAsALostCursor` |

The PostgreSQL example's default configuration was also a file that `chainlog dev` does not write.

## No defect found

- **Journeys**, by reading. An event, tombstone or hold needs a majority's position list, a container is required by the custody rules, and a port by the registry and its split.
  A prover can still omit what follows an old head, a whole country, a port behind an old registry, and an unlisted spelling. The guide states all four; the first two need `--as-of` and `--shards`.
- **Containers' holds**, by reading `countDisclosedAncestors` against nested containers, self-assigned ones, repeated packings and quantities.
- **Watch.** Shared reads are keyed by `OmitsSelfAssigned`, and each caller is authorized and filtered after the read. The model tests had no parties: `TestWatchersOfPartiesMatchQueries` adds them, and passed 3,000 cases.
  The disconnection of a stalled reader was read, not run.
- **`.ci/test-postgres`** passes with Debian's PostgreSQL. With conda-forge's, the test of kills and erasures was run, and passes.

## Remaining

- A conflicting head is ignored for as long as no replica of its history answers, if the consumer's history has an earlier epoch. The consumers of that other history still stop with evidence.
- The limit on a shard's watch terms is shared, so one key can exhaust it for the others.

## Guides

Onboarding, the example view with its attesters, the replacement of a node, and both restores ran as written. The guides on parties, journeys, watch and the change feed did not name the cluster that their examples need,
and the first two failed on the obvious one. A view in its own module was built against a checkout, which the guide now describes; `go get` of the published module was not checked.
