# A recovered port revived a key that `recover` did not list

**Found by** an independent model-run test of recoveries over time.

**Symptom.** A port resumed at position 0, and inherited the grants of its split again. A stolen key that a later rotation had replaced could append, and was in no list of grants to review.

**Cause.** The final list was taken as soon as the replica served, before the import. The dry run knew only the genesis.

**Fix.** The final list waits until the port is open. The dry run applies the import to a copy of the state, or says in its plan that the country's shard did not supply it.

The same wait ended only once the replica served, which the outgoing replica of an open move may never do, so `recover` took 60 s and warned. It now also ends at the position of the applied plan.

**Tests.** `TestRecoveryOfAnEmptyPortListsTheKeyThatItInheritsAgain` and `TestResumedGrantsAreListedByAReplicaThatDoesNotServe`.

**Cost.** While the country's shard is down, the recovery of such a port warns after 60 s that its list may be incomplete.
