# Review of feature level 5 and the permission `hold`

A model-run test and review of [the decision](../decisions/hold-permission.md), by a model that wrote none of it.

## Test with real processes

A country of 8709d7a4, with three nodes, two views and one port, was migrated, upgraded node by node, finalized and put under the rule.
One port opened between `--prepare` and `submit`, and four after the rule, two of those while a node was killed and a broker appended releases.

| Promise | Result |
|---|---|
| A key without `hold` places and lifts none | It held for `append`, the proxy with and without an `Idempotency-Key`, and TypeScript. It failed for [`erase --remove-hold`](../bugs/remove-hold-without-the-permission.md). |
| Every view agrees | Four shards took 2,000 holds and 2,000 ineffective releases each, an erasure of one such release, the broker's revocation and a compaction. Views that tailed, restarted after `kill -9`, replayed the log and began from a snapshot gave the same answers for three keys of each, and the same digest for the one shard compared. |
| Stored entries keep their effect | A broker's earlier hold stayed open, and its earlier releases stayed effective. |
| Proofs and audits | Both implementations accepted every entry of five shards, the proofs, histories and exports of four, and a history that 8709d7a4 had proved. That release refused the new history and the country. |
| A port that misses the rule | `submit` and `status` named it, and a second `hold enforce` covered only that port. |

It also found that [the proxy ignored a body](../bugs/proxy-ignored-a-holds-body.md), that [`hold release` missed a hold](../bugs/hold-release-missed-the-countrys-hold.md),
and a second trigger of [a running Writer's stale grants](../bugs/running-writer-misses-the-permission-hold.md).
It did not cover evicted history during an object store outage, nor a recovery, which `TestRuleSurvivesARootRotationARecoveryAndARestore` has.

## Changed tests

Each is as strict as before.

| Commit | Change | Finding |
|---|---|---|
| 60ba5034 | Earlier releases must name format 5 and the marker of level 5 | The same refusals, of the new numbers. |
| be285810 | Grants that append a hold type get `hold`; geneses built by tests copy the rule | No assertion changed. |
| be285810 | The vector "unknown permission" writes the byte 65 itself | The frozen vector is unchanged. |
| be285810 | The promise checker decodes and applies the rule | It adds a violation, and keeps a row whose release lacks the permission. |
| ab40e7d6 | Payload vectors | Only additions. |
| 7b242f36 | Three upgrades pass `--exclude-outdated-clients` | Each has run an earlier release's client. The rolling upgrade now also asserts the refusal without it. |
| 41f635ee | `init` takes 992 shards with three nodes, not 993 | A real limit, still tested at its boundary. The help of `dev` said 994, and is corrected. |

## External checks that needed `hold`

The reproductions of earlier bugs, which are no part of this repository, often use a hold type as the event that matters. Fourteen have copies whose only change is `hold` in their grants, and each copy is as strict as its original.

| Without `hold`, the check would | Checks |
|---|---|
| Fail, since an event that must be saved is refused | An outbox whose second grant has expired; a Writer's choice of grant; a rotation to a foreign key; a seed that serves a branched registry; a key that another's grants lock out |
| Pass for the wrong reason, since the forbidden release is refused anyway | A grant with null types; a revocation after a rotation (two); a revoked grant that a new shard copies or revives (two); a leader's clock that skips a revocation; a bulk revocation; a proof that a retired operator forges |
| Be unaffected | A stale seed that omits a shard |

Two more passed for the wrong reason and had no copy: a revocation that misses a shard which a contractor created, and a new shard that adopts delegated grants.
Both expect a revoked key's `customs_release` to be refused. With `hold` in their grants they pass too, with and without their trigger. This review made those two copies, so it is no independent check of them.

The external promise recorder has no copy either. Its devices append hold types, and its eraser names `--remove-hold`, under grants without `hold`. Both need it before that recorder runs against a new country.
