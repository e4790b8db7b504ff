# A salvaged former replica was deleted with the last copy of receipts

**Found by** a model-run trial of erasures in a former replica.

**Symptom.** A former replica held receipts that `recover --lost-node` had given up. After a salvage of its store, the node logged `deleting a replica that has been replaced`, and they were gone.

**Cause.** The node compared only the applied position with the successors. A salvage sets all records aside and resets that to 0, which every history matches.

**Fix.** The successors must also have the chain hash of the last record of each log that is set aside. Otherwise the node keeps the replica and reports `former_replica_fork`, and `compact` names it.

**Test.** `TestSalvagedFormerReplicaKeepsRecordsThatARecoveryGaveUp`.

**Cost.** A former replica whose set-aside records end with a damaged chain hash is kept too, until the operator replaces its disk.
