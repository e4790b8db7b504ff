# At feature level 1, a founder applied its inherited entries alone

**Found by** the simulation of random faults, as the rest of [a diverged founder](two-recoveries-leave-a-diverged-founder.md).

**Symptom.** A node on which `recover` had just run was named as lost by a second one, and kept a record without a receipt.

**Cause.** [The deferral](../decisions/deferred-inherited-entries.md) depended on the country's feature level, although only the joining nodes must understand it.

**Fix.** Every recovery defers. If a replica that answers supports only level 1, and the log has entries that are not known to be committed, `recover` refuses until that node is upgraded.

**Tests.** `TestFounderAtFeatureLevel1KeepsNoRecordWithoutAReceipt`, `TestFounderAppliesNoEntryAloneForANodeThatCannotDeferIt` and `TestRecoveryAtFeatureLevel1DefersEntries`. The random runs at level 1 now defer too.

**Cost.** That refusal, during an upgrade from c66c6c6. A node of that release which did not answer joins only after a majority has.
