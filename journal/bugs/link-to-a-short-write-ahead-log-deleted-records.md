# A link to a short write-ahead log deleted intact records

**Found by** an independent model-run test of disk faults, against 0e997d59.

**Symptom.** The clocks stepped back, so that 9,000 records had one timestamp. Both state files were damaged, and the write-ahead logs lost all after the first of those entries.
The start linked them and deleted 6,568 intact records with receipts, which 5366c9d2 keeps.

**Cause.** An equal timestamp counted as proof that the log reaches the last record.

**Fix.** The proposals after the point must have, in order, the exact entry of each later record. Otherwise the records are restored without the log.
That proves too little if the last record is derived (a checkpoint, an epoch or an inherit record), or if the log has lost writes, which may have repeated a rejected entry.
Then a proposal must also have a greater timestamp than the last record. Timestamps never decrease along the log, so that proves its order whatever the clocks do.

Not covered, and not reproduced: a log that is rolled back without detection, between a rejected entry and its accepted repetition, while the timestamps stand still, if all later records are such repetitions.

**Tests.** `TestLinkedPointNeedsAProposalForEachLaterRecord` and `TestLinkedPointWithLostWritesNeedsAProposalAfterTheLastRecord`. The original script loses 0 of 6,568 receipts.

**Cost.** A link reads the records after the point once more. An intact log is not linked if the last unsynced record is derived and no proposal has a greater timestamp.
The records are then all kept, as in 5366c9d2. The log has later entries only if the timestamps stood still, as after a clock step, and those go to the quarantine.
