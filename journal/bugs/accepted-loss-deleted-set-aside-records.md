# An accepted loss deleted the records after a damaged one

**Found by** a model-run review of the known issues.

**Symptom.** After `recover --accept-loss-after` before a record that no disk had, the node deleted the intact records after it, which were the last copy of receipts.

**Cause.** They have no position in the recovered shard, and only deletion erased them. The quarantine has since got an erasure by key that needs no position.

**Fix.** Before a plan deletes set-aside records that it gives up, the node copies their segments to the quarantine. A copy, unlike a move, leaves the shard's files valid after a crash at any point.

**Tests.** `TestAcceptedLossKeepsTheRecordsAfterADamagedOneInTheQuarantine`. Its end is the expected failure for a damaged record, which keeps erased content there.

The entries that only a write-ahead log has are [kept too](accepted-gap-deleted-logged-entries.md).

**Cost.** The recovery needs free space for the copy. `status` reports `records_quarantined`, and `compact` fails, until an operator removes the directory. A crash during the copy leaves a partial directory that is reported, but not erased.
