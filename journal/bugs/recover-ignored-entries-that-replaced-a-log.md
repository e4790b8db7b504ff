# `recover` ignored the entries that had replaced the end of a log

**Found by** a model-run review of the known issue about gaps in the write-ahead logs, and reproduced in the simulation.

**Symptom.** A deposed leader B had one uncommitted entry. A had the next leader's receipts in its write-ahead log and had lost its store, and C had lost its disk.
`recover` reported a gap. With the loss accepted, it kept B's entry and gave up the receipts, although A and B together had every record.

**Cause.** A fragment continued a log only at its last entry, which here was one that Raft would have overwritten.

**Fix.** A peer that has no continuation answers with the fragment that has a later term. The log takes it under Raft's rule for an append: after a common entry, above the commit index, and not from a term before the replica's.

**Tests.** `TestRecoverUsesTheFragmentThatReplacedTheEndOfALog` and `TestAcceptedLossGivesUpNoFragmentThatReplacesTheEndOfARunningLog`.

**Cost.** None in the protocol; an earlier release ignores such an answer.

## What no fix reaches

After a real gap, a receipt's chain hash covers the missing entry's digest, signatures and timestamp, and its position depends on that entry's verdict and count. No node has those, which takes damage to a majority.
Appending the later entries at other positions would keep no receipt, and would apply them without the missing revocation, tombstone or hold.
`recover` refuses, also with a head, until `--accept-loss-after` names the position, and tells the operator to copy those disks.
The set-aside records then go to [the quarantine](accepted-loss-deleted-set-aside-records.md).

`TestRecoverKeepsTheReceiptsAfterAGapInEveryLog` requires both refusals, and is the expected failure.
