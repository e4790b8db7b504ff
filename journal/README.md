# Journal

The journal records why chainlog is built as it is. An entry describes the code at the time it was written; [the manual](../README.md#documentation) describes it today.

| Directory | Contents |
|---|---|
| [decisions](decisions) | One file for each design decision: the problem, every option with its numbers, and the choice. They are indexed below. |
| [measurements](measurements) | Runs that answered a question, with their method. |
| [reviews](reviews) | What model-run reviews of the design, the code and the tests found. |
| [bugs](bugs) | One file for each bug, by area: symptom, cause, fix and test. [Suspected faults](bugs/suspected-faults.md) lists those that no run has reproduced. |

## Log and formats

- [Hash structure](decisions/hash-structure.md)
- [Signature verification](decisions/signatures.md)
- [Keys outside the process](decisions/external-keys.md)
- [Curve arithmetic without AVX-512](decisions/curve-arithmetic.md)
- [The size of a batch](decisions/batching.md)
- [Verified receipts](decisions/receipts.md)
- [Inclusion proofs for many records](decisions/batched-proofs.md)
- [One feature level for each country](decisions/feature-level.md)
- [A second implementation](decisions/second-implementation.md)

## Replication and the append path

- [Integrating Raft](decisions/raft-integration.md)
- [The restart rule](decisions/restart-rule.md)
- [The commit path of a busy shard](decisions/commit-path.md)
- [One wait on the append path](decisions/append-path.md)
- [The CPU of an event in a saturated node](decisions/node-cpu.md)
- [The server's hot path](decisions/server-hot-path.md)
- [The node's runtime](decisions/node-runtime.md)
- [Admission by delay](decisions/admission.md)
- [Budgets and deadlines](decisions/budgets.md)
- [A slow replica is treated like a dead one](decisions/slow-replicas.md)
- [Failure detection](decisions/failure-detection.md)
- [Failover of a saturated shard](decisions/failover-under-load.md)
- [A replica's own disk, and needless handovers](decisions/leader-disk.md)
- [Quiet shards](decisions/quiet-shards.md)
- [Garbage collections and the tail of receipts](decisions/garbage-collection.md)
- [Conditional appends](decisions/conditional-appends.md)
- [A condition on tombstones](decisions/tombstone-condition.md)
- [A refusal is final, or the outcome is unknown](decisions/final-refusals.md)

## Storage

- [The write-ahead log](decisions/wal.md)
- [The disk at the maximum rate](decisions/disk.md)
- [Segment format](decisions/segment-format.md)
- [One check for every record that enters storage](decisions/verified-batch.md)
- [Indexes](decisions/indexes.md)
- [The index of evicted history](decisions/index-in-the-object-store.md)
- [History in an object store](decisions/object-store.md)
- [The object store as the backup](decisions/continuous-archive.md)
- [Ownership of the object store](decisions/store-ownership.md)
- [Checkpoint states in packs](decisions/checkpoint-state-packs.md)
- [Assumptions about minio-go, Pebble and the Raft library](decisions/library-assumptions.md)

## Recovery and operations

- [The last copy of a receipt](decisions/last-copy.md)
- [Noticing a shard that is gone](decisions/lost-shards.md)
- [One decision for each recovery](decisions/recovery-decision.md)
- [Recovery epochs](decisions/recovery-epochs.md)
- [Changing a running country](decisions/online-changes.md)
- [Finding nodes that have moved](decisions/moved-nodes.md)
- [A short `status`, and an alert for grants](decisions/status-and-grant-alerts.md)

## Authority and ports

- [Read-own and parties](decisions/read-own-and-parties.md)
- [Delegation](decisions/delegation.md)
- [Consent by pins](decisions/consent-pins.md)
- [Converging revocations](decisions/converging-revocations.md)
- [A copied grant is issued to a pending key first](decisions/pending-copies.md)
- [A port inherits each signed grant in an entry of its own](decisions/inherited-grants.md)
- [Opening a port by an ordered split](decisions/port-opening.md)
- [Deferred inherited entries](decisions/deferred-inherited-entries.md)
- [Attesters count by subject and key](decisions/attester-identity.md)

## Erasure

- [Erasure and compaction](decisions/compaction.md)
- [What `erase` reports before it erases](decisions/erase-targets.md)
- [Erasing exactly what is named](decisions/exact-erasure.md)
- [Retention and legal holds](decisions/retention-and-legal-holds.md)
- [Erasure in batches](decisions/batched-erasure.md)
- [Every copy of content, and every unchecked file](decisions/erasure-coverage.md)
- [Erasure beside live traffic](decisions/erasure-latency.md)
- [When erasure rewrites an object](decisions/object-rewrites.md)
- [An erasure aborts the uploads that lack its tombstone](decisions/late-uploads.md)

## Clients

- [The Writer: exactly once with a pipeline](decisions/client-writer.md)
- [The Consumer: verification pipeline and choice of source](decisions/client-consumer.md)
- [Thousands of writer connections](decisions/connections.md)
- [Connecting, reconnecting and uploading from a distance](decisions/writer-connections.md)
- [Consumers of idle shards](decisions/idle-consumers.md)
- [Resuming a read](decisions/read-cursors.md)
- [What `append` does with its input](decisions/command-input.md)
- [The identity of a line in an outbox](decisions/outbox-line-identity.md)
- [A local proxy for other languages](decisions/proxy.md)

## Fan-out

- [Fan-out of pages and chunks](decisions/fan-out.md)
- [Striped fan-out](decisions/striped-fan-out.md)
- [More fragments and fewer hops](decisions/stripe-count.md)
- [A returning replica, and slow relays, in the stripes](decisions/returning-replica.md)
- [Many views that catch up at once](decisions/catch-up.md)

## Views

- [The CPU cost of a view](decisions/view-cost.md)
- [How a view stores its rows](decisions/row-pages.md)
- [Slack in small slabs](decisions/slab-slack.md)
- [Rows that outlive the process](decisions/attached-rows.md)
- [A view's saved state](decisions/saved-state.md)
- [What a snapshot costs](decisions/snapshot-cost.md)
- [Verifying a view's snapshot](decisions/snapshot-verification.md)
- [A cold view serves before it has its payloads](decisions/state-first-snapshots.md)
- [A new version replays its history in parallel](decisions/parallel-replay.md)
- [Bounding staleness](decisions/staleness.md)
- [Expiry beside live traffic](decisions/expiry.md)
- [Views and shards that open later](decisions/new-shards.md)

## Custody

- [Watchers repeat a query, and the change feed is a projection of the log](decisions/watch.md)
- [EPCIS XML](decisions/epcis-xml.md)
- [Custody rules that do not depend on delivery](decisions/custody-rules.md)
- [One reader, lots in several containers, and rows that stay](decisions/custody-answers.md)
- [Keys are canonical when they are signed](decisions/canonical-keys.md)
- [Replicas read their history once for stored spellings](decisions/stored-spellings.md)
- [An event has an exact and a loose identity](decisions/event-identity.md)
- [Answers after a row has expired](decisions/expired-rows.md)
- [A payload can pin a row, but not move its deadline](decisions/late-departures.md)
- [One answer from several shards](decisions/merged-shipments.md)
- [The list of open holds](decisions/open-holds.md)
- [Holdings across shards](decisions/holdings-across-shards.md)
- [Queries of old shards](decisions/queries-of-old-shards.md)

## Audit and proofs

- [A journey in one proof](decisions/journey-proofs.md)
- [Parallel audits](decisions/audit-ranges.md)
- [Complete histories](decisions/complete-histories.md)
- [A port's history proof has its predecessor and its split](decisions/port-history-proofs.md)
- [Witnesses](decisions/witnesses.md)

## Testing

- [One simulation of the whole path](decisions/whole-path-simulation.md)
- [One queue for all tests and checks](decisions/test-runner.md)
