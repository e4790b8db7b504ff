# Two opposite recoveries leave a diverged founder

**Found by** seed 1988 of `TestRandomFaults`, the only failure in seeds 1 to 2,500. It fails at e21c547 too, and was not reproduced on real processes.

**Symptom.** `recover` ran on node 2 with node 1 named as lost, and then on node 1 with node 2 named as lost. Node 1 stopped before anyone joined it, and node 2
reconnected and resumed with node 3. Node 1 had applied another record at position 90. That record had no receipt, since no majority held it.

**Cause.** A provisional founder commits its inherited entries alone. After a mere reconnect, the other founder resumes without an answer from every node.

**Fix.** Each answer names the node whose recovery last froze its sender. A founder resumes without every node only if the answers that name another node, or none, are no quorum together with the absent nodes.

**Tests.** `TestOppositeRecoveriesLeaveNoDivergedFounder`, `TestEarlierRecoveryDoesNotOverrideALaterOne`.

**Cost.** An optional field in the report, which nodes of earlier releases neither send nor check. It is not stored, so a peer's restart during a recovery
with a lost node can need another `recover`.

**Open.** The earlier founder can still keep a record without a receipt that the later recovery lacks (`TestFounderThatIsNamedAsLostKeepsNoRecordWithoutAReceipt`, expected to fail).
It cannot delete that record, because it cannot tell it from the last copy of a receipt. Not applying it needs another join protocol, since a peer joins from a snapshot after the inherited entries. That was not attempted.
The later recovery's [epoch](decisions/recovery-epochs.md) makes its node quarantine the replica and rejoin (`TestFounderOfAnOverriddenRecoveryQuarantinesItsRecordsAndRejoins`).
