# A broker's replaced key could end its flattened copies

**Found by** a model-run review of the former keys of revocations.

**Symptom.** The operator rescued a broker by a rotation. The stolen key got another second-level grant, and a revocation of that grant's key ended the broker's flattened copies.

**Cause.** A copy names its issuer by keys, and follows any second-level grant that has had one of them. Any broker can rotate its own grant to any key.

**Fix.** Nodes refuse a second-level grant, or its rotation, to a key that a live broker has lost and that live copies name. The verdict must stay as it is for stored entries.

**Test.** `TestReplacedKeyOfABrokerWithFlattenedCopiesGetsNoOtherGrantFromAnOperator`.

**Cost.** That key gets `invalid_key` until the copies or the broker's grant have ended.

**A grant from another broker.** Where the broker has no grant, the state cannot tell its stolen key under another broker from the sub-broker whose copies it holds, and so suggested that key for the revocation.
The history can: the issuer of every original precedes the final backfill. Below the second level, a replica now suggests a former key only if it held a grant with the same subject path before that backfill.
That asks no other shard. A replica without the history suggests it as before, so the client lists only the keys that a whole majority suggests. `TestRotationByAStolenKeyDoesNotEndTheCopiesOfItsBroker` shows it.
It costs a few indexed reads for each former key.

**Still open.** Such a grant from before the final backfill still ends the copies. A second grant from the operator has the same effect if the key got it before this fix or before its replacement (`TestRevocationOfASecondGrantDoesNotEndTheCopiesOfItsBroker`).
No admission rule can close that: a renewal is such a grant too, and a revocation from another shard passes no admission. It needs a new verdict, which was not attempted.
