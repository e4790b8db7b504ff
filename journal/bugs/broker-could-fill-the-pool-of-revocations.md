# One broker could fill the pool of revocations

**Found by** a model-run review of [converging revocations](../decisions/converging-revocations.md). No test on real processes reached the 128 MiB.

**Symptom.** With the pool full, nodes passed on no further revocation, not even the operator's.

**Cause.** Each shard limited a broker's account, but the pool holds the union of all shards, and had no limit for a signer.

**Fix.** Once the pool is half full, a shard admits a new country-wide revocation only from the root keys, an operator, or an account with fewer than 64 charges there.
Before a shard has accounts, all its revocations count as charges. The pool also takes no second list of subject paths for an entry then.

Many brokers together could still fill the rest, with 64 entries in each shard. The last quarter is therefore for the root keys and operators alone.

**Tests.** `TestBrokerCannotFillThePool`, `TestManyBrokersLeaveRoomInThePoolForAnOperator`.

**Cost.** Beyond 64 MiB a busy broker, and beyond 96 MiB any broker, must revoke in single shards or by position. That is a stated limit with a quick refusal.

**A pool that operators had filled** still dropped every revocation. Beyond 128 MiB it now takes those that the node's own replicas have saved, which their states bound, and those that the registry's
root keys or operators have signed, which a faulty peer cannot forge. `TestPoolThatOperatorsFilledPassesOnARevocation` shows it. The pool then grows with those, and checks the signature of each unknown entry.

It also takes one whose signer is an operator in one of the node's replicas, or that ends a live grant there (`TestPoolThatOperatorsFilledTakesTheRevocationOfAShardsOwnOperator`). That costs a lookup in each replica for each unknown entry beyond the limit.
`status` reports a dropped one. It would only have barred a key without a grant, or applied to a replica that the node gets later. The same test has that expected failure.
