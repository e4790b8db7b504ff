# One replica could omit events from a history

**Found by.** An independent model-run test of a faulty replica.

**Symptom.** 4 to 6 of 20 histories were empty, without an error.

**Cause.** A search proved each record that one replica returned, but not that it had returned all.

**Fix.** A majority [signs the list of positions](../decisions/complete-histories.md), which is also the portable proof.

**Test.** `client.TestHistoryIsCompleteWhileOneReplicaOmitsEntries`, `client.TestHistoryFailsUnlessAMajorityAgrees`,
`internal/tools/audit.TestHistoryProofIsCompleteWhileOneReplicaOmitsEventsOrIsPaused`.

**Cost.** Searches need a majority, unless `Query.AllowIncomplete` is set. A history of 10,000 events took 1.28 s instead of 1.15.
