# `append` reports `refused` for a line that an earlier release has saved

**Found by** an independent model-run test of the latest changes to erasure and to the writers' checks, on real processes.

**Symptom.** A repeat of an input that 9733fbd had queued or saved stopped at a line that [the new check](custody-rules-misread-input.md) refuses. The line was in the log, and its corrected copy was saved again.

**Cause.** The readers of lines and of documents applied the check before the outbox had identified the entry.

**Fix.** An entry carries the check's failure apart from other errors, and the run applies it only if the outbox has neither queued nor saved that entry. In a document, the entries before such an event carry its failure too, so a new document still saves nothing.

**Tests.** `TestLineThatFailsTheCheckKeepsItsEarlierReceipt`, `TestNewLineThatFailsTheCheckIsRefusedAndStartsNoInput` and `TestEntriesOfADocumentFailTheCheckUpToItsLastMisreadEvent`.

**Cost.** With an existing outbox, such a new document is reported as the refusal of its first event, with the invalid event's number in the message. A repeated document also stops at an entry that the shard had refused, if such an event follows it.
