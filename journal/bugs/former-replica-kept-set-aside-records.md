# No erasure reached a former replica's set-aside records

**Found by** a model-run review of [the erasure in former replicas](erase-refused-an-abandoned-key.md).

**Symptom.** A former replica with a salvaged store and an abandoned history kept erased content until its disk was replaced.

**Cause.** Its erasure uses the index, which set-aside records lack.

**Fix.** Once a majority of its successors holds the whole history, the next erasure copies those records to the quarantine, and deletes them from the replica.

**Test.** `TestErasureReachesTheSalvagedRecordsOfAFormerReplica`.

**Cost.** Free space for the copy. `compact` fails until an operator removes the directory.
