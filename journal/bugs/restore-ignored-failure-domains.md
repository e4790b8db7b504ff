# `restore --topology` put a majority in one failure domain

**Found by** an independent model-run test of the operator's tools.

**Symptom.** With four new nodes in three domains, two of a shard's three replicas shared one, and `status` passed.

**Cause.** Each new node takes a former one's replicas by rank, and only this placement was not checked.

**Fix.** The restore checks each resulting set like any other, and its refusal lists the former domains in order.

**Test.** `TestRestoreRefusesATopologyThatPutsAMajorityInOneFailureDomain`.

**Cost.** None.
