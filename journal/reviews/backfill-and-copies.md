# Backfill, pending copies, pinned rows and hold references

Model-reviewed: 8f889f5, b0ff509, 93c6596, 76e284b and e1a5dc6. The last three were reviewed by reading, without new counterexamples.

## Defects

| Defect | Result | Test |
|---|---|---|
| A backfill revoked a listed grant that a reinstated key had received after its revocation. | It now acts only on dependencies that it adds, in Go and TypeScript. | `TestBackfillVectorsAreFrozen` |
| `shard copy-grants` selected the source's pending copies as originals. | It omits them. | `TestSelectionOmitsAPendingCopy` |
| A forwarded revocation misses flattened copies if the broker got that key only in another shard after the backfill, and `status` passes. | Known issue. A revocation could name the broker's earlier keys. | `TestRevocationEndsTheFlattenedCopiesOfABrokerThatRotatedInAnotherShard` |
| No test asserted `backfill_pending`. | Added. | `TestStatusReportsABackfillThatWaitsForAnotherShard` |

## Checked

- `CheckKeyReuse` is called only by `Verifier.Check`, so it changes no stored verdict, and TypeScript needs no equivalent.
- Clients cannot submit a backfill. Facts 5 to 7 and charges exist only after one, so earlier checkpoints keep their hashes.
- The tests that replace the four of rotations during a copy are as strict: the replaced key can no longer sign what the old ones corrected.
- The custody model's `expireRow` derives expiry from the events and checkpoints, not from the view's code.
- A hold reference lets a reader confirm a guess of the shipment, as a stub under the canonical key does. It reveals neither host nor payload.
- Erasing a busy key's events singly leaves those after the confirmed head, even before the tombstone. They are concurrent with the call.

## Limits

| Limit | Judgment |
|---|---|
| Backfilled keys are not proved. | Agreed for issuer keys, which no record states. A false key adds no authority, but can end a grant below a revocation's signer. An audit could compare former keys with the history, and does not. |
| A copy is matched by holder, subject and expiry. | Agreed. No release recorded the original. |
| A broker's own `revoke` cannot end a flattened copy. | Agreed. The operator chose to be its issuer. |
| A copy keeps 32 issuer keys. | Disagreed: a forwarded revocation of an older key misses it. The known issue covers that. |
| A grant that a key has used in a port stays accepted there. | Agreed. Otherwise each handshake in a port would need the country's shard. |
| A port can refuse a key that has never signed where the country's shard would accept. | Agreed as a safe refusal that `accept` lifts, not as unavoidable. |
| A tombstone without a hold reference leaves only the indexes. | Agreed for stored and self-built tombstones, and where the spelling is unknown. If `erase` cannot read the event but is given its key, it could add one, at the cost of also linking events that are no holds. |
