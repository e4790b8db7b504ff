# Journal

What was tried, measured and found, including what failed. Entries describe the code at the time of writing; the [manual](../docs/README.md) describes the present.

`bugs/` has one file for each bug, named after its symptom, with its cause, fix and test. [Suspected faults](bugs/suspected-faults.md) are those that no run has reproduced.

## Decisions

- [Admission by delay](decisions/admission.md)
- [Aliases replace the search for unlisted spellings](decisions/aliases-of-unlisted-spellings.md)
- [One wait on the append path](decisions/append-path.md)
- [Rows that outlive the process](decisions/attached-rows.md)
- [Attesters count by subject and key](decisions/attester-identity.md)
- [Parallel audits](decisions/audit-ranges.md)
- [One equation for a backlog's signatures](decisions/batch-equation.md)
- [Erasure in batches](decisions/batched-erasure.md)
- [Inclusion proofs for many records](decisions/batched-proofs.md)
- [The size of a batch](decisions/batching.md)
- [What a view omits while it is behind](decisions/behind-is-cheaper.md)
- [What the benchmark measures](decisions/benchmark.md)
- [An erasure takes effect at the position that it read](decisions/bounded-erasure.md)
- [Budgets and deadlines](decisions/budgets.md)
- [Keys are canonical when they are signed](decisions/canonical-keys.md)
- [Many views that catch up at once](decisions/catch-up.md)
- [The change feed, the PostgreSQL sink and the filters of `read`](decisions/change-feed.md)
- [Checkpoint states in packs](decisions/checkpoint-state-packs.md)
- [The Consumer: verification pipeline and choice of source](decisions/client-consumer.md)
- [The Writer: exactly once with a pipeline](decisions/client-writer.md)
- [What `append` does with its input](decisions/command-input.md)
- [The commit path of a busy shard](decisions/commit-path.md)
- [Erasure and compaction](decisions/compaction.md)
- [Complete histories](decisions/complete-histories.md)
- [Conditional appends](decisions/conditional-appends.md)
- [Conditions from local state](decisions/conditions-from-local-state.md)
- [Thousands of writer connections](decisions/connections.md)
- [Consent by pins](decisions/consent-pins.md)
- [The object store as the backup](decisions/continuous-archive.md)
- [Converging revocations](decisions/converging-revocations.md)
- [Curve arithmetic without AVX-512](decisions/curve-arithmetic.md)
- [One reader, lots in several containers, and rows that stay](decisions/custody-answers.md)
- [Custody rules that do not depend on delivery](decisions/custody-rules.md)
- [Deferred inherited entries](decisions/deferred-inherited-entries.md)
- [Delegation](decisions/delegation.md)
- [One pass over an EPCIS payload](decisions/epcis-parser.md)
- [EPCIS XML](decisions/epcis-xml.md)
- [What `erase` reports before it erases](decisions/erase-targets.md)
- [Erasure beside live traffic](decisions/erasure-latency.md)
- [An event has an exact and a loose identity](decisions/event-identity.md)
- [Erasing exactly what is named](decisions/exact-erasure.md)
- [Answers after a row has expired](decisions/expired-rows.md)
- [Expiry beside live traffic](decisions/expiry.md)
- [Failover of a saturated shard](decisions/failover-under-load.md)
- [Failure detection](decisions/failure-detection.md)
- [Fan-out of pages and chunks](decisions/fan-out.md)
- [Feature level 5: its numbers and formats](decisions/feature-level-5.md)
- [One feature level for each country](decisions/feature-level.md)
- [A refusal is final, or the outcome is unknown](decisions/final-refusals.md)
- [Garbage collections and the tail of receipts](decisions/garbage-collection.md)
- [An alert for grants that are about to expire](decisions/grant-alerts.md)
- [Hash structure](decisions/hash-structure.md)
- [The permission `hold`](decisions/hold-permission.md)
- [Holdings across shards](decisions/holdings-across-shards.md)
- [Consumers of idle shards](decisions/idle-consumers.md)
- [The index of evicted history](decisions/index-in-the-object-store.md)
- [Indexes](decisions/indexes.md)
- [A port inherits each signed grant in an entry of its own](decisions/inherited-grants.md)
- [Only a release lifts a hold](decisions/inherited-holds.md)
- [The last copy of a receipt](decisions/last-copy.md)
- [A payload can pin a row, but not move its deadline](decisions/late-departures.md)
- [An erasure aborts the uploads that lack its tombstone](decisions/late-uploads.md)
- [A replica's own disk, and needless handovers](decisions/leader-disk.md)
- [Leave out the slowest replica](decisions/leave-out-the-slowest.md)
- [Legal holds](decisions/legal-holds.md)
- [Assumptions about minio-go, Pebble and the Raft library](decisions/library-assumptions.md)
- [Links: an erasure keeps what an event stated about custody](decisions/links.md)
- [Noticing a shard that is gone](decisions/lost-shards.md)
- [One answer from several shards](decisions/merged-shipments.md)
- [Migrate feature level 1 once](decisions/migration-of-level-1.md)
- [Finding nodes that have moved](decisions/moved-nodes.md)
- [Views and shards that open later](decisions/new-shards.md)
- [The CPU of an event in a saturated node](decisions/node-cpu.md)
- [The node's runtime](decisions/node-runtime.md)
- [When erasure rewrites an object](decisions/object-rewrites.md)
- [History in an object store](decisions/object-store.md)
- [Changing a running country](decisions/online-changes.md)
- [The identity of a line in an outbox](decisions/outbox-line-identity.md)
- [One order for each entry of an outbox](decisions/outbox-order.md)
- [Overload costs only the excess](decisions/overload.md)
- [Payloads stay in the rows](decisions/payloads-in-rows.md)
- [A copied grant is issued to a pending key first](decisions/pending-copies.md)
- [A port's history proof has its predecessor and its split](decisions/port-history-proofs.md)
- [Opening a port by an ordered split](decisions/port-opening.md)
- [EPCIS documents and probes in the proxy](decisions/proxy-documents.md)
- [A local proxy for other languages](decisions/proxy.md)
- [Queries of old shards](decisions/queries-of-old-shards.md)
- [Quiet shards](decisions/quiet-shards.md)
- [Integrating Raft](decisions/raft-integration.md)
- [Resuming a read](decisions/read-cursors.md)
- [The permission `read-own`](decisions/read-own.md)
- [Reads go to a view that has the position](decisions/reads-that-move.md)
- [Verified receipts](decisions/receipts.md)
- [The receive path of a view](decisions/receive-path.md)
- [One decision for each recovery](decisions/recovery-decision.md)
- [Recovery epochs](decisions/recovery-epochs.md)
- [A view knows which keys it has removed](decisions/removed-keys.md)
- [A returning replica, and slow relays, in the stripes](decisions/returning-replica.md)
- [Page faults of the row store](decisions/row-page-faults.md)
- [How a view stores its rows](decisions/row-pages.md)
- [Each round of a save is charged](decisions/save-budget.md)
- [A view's saved state](decisions/saved-state.md)
- [A second implementation](decisions/second-implementation.md)
- [Segment format](decisions/segment-format.md)
- [The server's hot path](decisions/server-hot-path.md)
- [Signature verification](decisions/signatures.md)
- [Slack in small slabs](decisions/slab-slack.md)
- [Slow machines in the trees](decisions/slow-relays.md)
- [A slow replica is treated like a dead one](decisions/slow-replicas.md)
- [Verifying a view's snapshot](decisions/snapshot-verification.md)
- [Bounding staleness](decisions/staleness.md)
- [A cold view serves before it has its payloads](decisions/state-first-snapshots.md)
- [Ownership of the object store](decisions/store-ownership.md)
- [Replicas read their history once for stored spellings](decisions/stored-spellings.md)
- [More fragments and fewer hops](decisions/stripe-count.md)
- [Striped fan-out](decisions/striped-fan-out.md)
- [The stripes of a replica that is down](decisions/substituted-stripes.md)
- [One queue for all tests and checks](decisions/test-runner.md)
- [A condition on tombstones](decisions/tombstone-condition.md)
- [Relays that readers cannot reach](decisions/unreachable-relays.md)
- [Unreleased features](decisions/unreleased-features.md)
- [One check for every record that enters storage](decisions/verified-batch.md)
- [Queries read versions and ordered indexes](decisions/versions-and-ordered-indexes.md)
- [The CPU cost of a view](decisions/view-cost.md)
- [The write-ahead log](decisions/wal.md)
- [One simulation of the whole path](decisions/whole-path-simulation.md)
- [Witnesses](decisions/witnesses.md)
- [Connecting, reconnecting and uploading from a distance](decisions/writer-connections.md)

## Measurements

- [Where the time goes on one machine (8709d7a4)](measurements/baseline-on-one-machine.md)
- [The baseline](measurements/baseline.md)
- [What feature level 2 costs the append path](measurements/cost-of-recorded-facts.md)
- [Cost of the bug fixes](measurements/cost-of-the-bug-fixes.md)
- [What the fixes of recovery, moves, storage and authority cost](measurements/cost-of-the-fixes.md)
- [The default workload at 82900345](measurements/default-workload-at-82900345.md)
- [The disk at the maximum rate](measurements/disk.md)
- [Figures of earlier commits](measurements/earlier-figures.md)
- [Where the time goes at the full load (8709d7a4)](measurements/full-load-of-8709d7a4.md)
- [What grows on a node](measurements/growth-on-a-node.md)
- [The nine patches after 8709d7a4, together](measurements/nine-speed-patches.md)
- [One country on separate machines](measurements/one-country-on-separate-machines.md)
- [Versions, ordered indexes and the fact cache](measurements/ordered-indexes.md)
- [Overload on one machine](measurements/overload.md)
- [Reading one's own entries in a large shard](measurements/read-own.md)
- [The set of removed keys](measurements/removed-keys.md)
- [The roofline and the targets at the release](measurements/roofline.md)
- [Rounds, admission and curve arithmetic together, on one idle machine](measurements/rounds-and-admission-on-one-machine.md)
- [The full load on many machines](measurements/scale.md)
- [A slow replica, a failover and a return on one machine](measurements/slow-and-returning-replicas.md)
- [What a snapshot costs](measurements/snapshot-cost.md)
- [Where a receipt's time goes on separate machines](measurements/stages-on-separate-machines.md)
- [Every interface, on small and large inputs](measurements/width.md)

## Reviews

- [Review of node-wide rounds (118cd47, 9512e1c)](reviews/append-path.md)
- [Review of rows in shared memory (470bbff)](reviews/attached-rows.md)
- [Review of revocations and consent](reviews/authority.md)
- [Backfill, pending copies, pinned rows and hold references](reviews/backfill-and-copies.md)
- [Review of erasure, outboxes, cursors, refusals, S3 and the feature level](reviews/clients.md)
- [Review of conditions from local state, and of admission under overload](reviews/conditions-and-admission.md)
- [The documents contradicted each other](reviews/contradicting-documents.md)
- [Curve arithmetic and slow replicas (model-reviewed)](reviews/curve-and-slow-replicas.md)
- [Review of canonical keys and custody version 5](reviews/custody.md)
- [Deferred inherited entries, index failures and segment heads (model-reviewed)](reviews/deferred-entries.md)
- [Design review](reviews/design-review.md)
- [Review of recovery epochs and store ownership](reviews/epochs.md)
- [Every copy of content, and every unchecked file](reviews/erasure-coverage.md)
- [Review of the tests that the planner of bounded erasures changed](reviews/erasure-planner.md)
- [The external reproductions](reviews/external-checks.md)
- [Tests that failed only on a busy machine](reviews/flaky-tests.md)
- [Review of feature level 5 and the permission `hold`](reviews/hold-permission.md)
- [Review of the condition on tombstones](reviews/holds.md)
- [Inherited holds, the fact cache and ordered indexes](reviews/inherited-holds-and-indexes.md)
- [Inputs, feeds and hosts](reviews/inputs-feeds-and-hosts.md)
- [Review of the reviewers' fixes](reviews/last-fixes.md)
- [Known issues that no fix can remove](reviews/limits.md)
- [Review of `upgrade migrate` and of the tests that it changed](reviews/migration.md)
- [Review: continuous archive, second store and flat disks](reviews/object-store-growth.md)
- [Review of admission by delay](reviews/overload.md)
- [Review of port opening, port proofs and attesters](reviews/ports.md)
- [The promise check](reviews/promise-check.md)
- [Review of `read-own`, legal holds and the proxy's additions](reviews/read-own-and-legal-holds.md)
- [Review of the fixes to epochs and recovery](reviews/recovery-fixes.md)
- [Review of the recovery decision](reviews/recovery.md)
- [Removed keys, the row store and the saver](reviews/removed-keys.md)
- [Review of state-first snapshots, batched erasure and supersession](reviews/state-first-snapshots-and-batched-erasure.md)
- [Review of the tests and CI against c66c6c6](reviews/tests.md)
- [Unreachable relays and slow replicas (model-reviewed)](reviews/unreachable-relays-and-slow-replicas.md)
