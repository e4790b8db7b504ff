# A clock step refused the link to an intact write-ahead log

**Found by** an independent model-run test of disk faults, against 0e997d59.

**Symptom.** The clocks stepped back by 60 s, and both state files were damaged later. The start refused the link, and `recover` gave up 100 of 100 receipts.

**Cause.** The last proposal had to be no older than the last record. But a record takes the later of its proposal's timestamp and its predecessor's.

**Fix.** The bound is the latest timestamp of any proposal and of the record at the point. Alone, that would have widened [the opposite mistake](link-to-a-short-write-ahead-log-deleted-records.md).

**Test.** `TestLinkedPointNeedsAProposalForEachLaterRecord`. The original script loses 0 of 100 receipts.

**Cost.** None.
