# A rehearsal at feature level 1 erased production's only copy of an event

**Found by** a model-run review of the store's ownership, and reproduced by an independent model-run test of restores.

**Symptom.** A restored cluster without `access=read-only`, and without `store take-over`, erased a key. The running country then reported `object_lost`.

**Cause.** At level 1 a recovery records no epoch, so its history passes as the store's owner.

**Fix.** A recovery that accepts a loss and records no epoch refuses while any node that answers may write to a store. The operator recovers with `access=read-only`, and removes that parameter to hand the store over.

| Rejected | Why |
|---|---|
| Record the epoch anyway | Programs of level 1 cannot decode it. |
| The Raft generation in the owner record | A sole replica starts one at each reboot, and no record of an earlier release has one. |
| The nodes' keys or CA in the owner record | A restore from a backup keeps them. |

**Test.** `TestRecoveryWithoutAnEpochNeedsAReadOnlyStore`. The case that first showed the bug already ends at the refusal of a restore beside running nodes. `TestRehearsedUpgradeOnlyReadsTheStoreThoughItsRecoveryReadNoOwner` now recovers in that way, and removes the parameter before its check.

**Cost.** Such a recovery takes two more restarts of the nodes. Nodes of earlier releases do not report their access, so only the recovering node's is then checked.
