# A broker's replaced key could end its flattened copies

**Found by** a model-run review of the former keys of revocations.

**Symptom.** The operator rescued a broker by a rotation. The stolen key got another second-level grant, and a revocation of that grant's key ended the broker's flattened copies.

**Cause.** A copy names its issuer by keys, and follows any second-level grant that has had one of them. Any broker can rotate its own grant to any key.

**Fix.** Nodes refuse a second-level grant, or its rotation, to a key that a live broker has lost and that live copies name. The verdict must stay as it is for stored entries.

**Test.** `TestReplacedKeyOfABrokerWithFlattenedCopiesGetsNoOtherGrantFromAnOperator`. It replaces the second-level case of the expected failure below, which bypassed admission.

**Cost.** That key gets `invalid_key` until the copies or the broker's grant have ended.

**Still open.** Where the broker has no grant, the shard cannot tell its stolen key under another broker from the sub-broker whose copies it holds. Omitting such former keys would leave real copies live,
and asking the other shards would make a revocation wait for them. `TestRotationByAStolenKeyDoesNotEndTheCopiesOfItsBroker` is the expected failure.

A second grant from the operator has the same effect if the key got it before this fix or before its replacement (`TestRevocationOfASecondGrantDoesNotEndTheCopiesOfItsBroker`).
No admission rule can close that: a renewal is such a grant too, and a revocation from another shard passes no admission. It needs a new verdict, which was not attempted.
