# Former signatures outgrew the outbox's reserve

**Found by** an independent model-run test of the [checks of former signatures](outbox-doubles-lines-with-two-signatures.md), which caused it. No release has it.

**Symptom.** On a full disk, an interrupted upload of entries with random IDs could not be signed again. After a port's opening, some runs reported `invalid_signature`.

**Cause.** Their bucket filled its pages completely, so each insertion between two IDs split off an almost empty page. The failed write then left signatures of two sessions in the queue, which were sent as one batch.

**Fix.** The bucket splits pages in half, and the reserve allows for that. A signed batch always ends with its session.

**Test.** `TestInterruptedUploadWithUnorderedIDsIsSignedAgainOnAFullDisk`. Ascending and random IDs of 8 to 250 bytes also passed, with 300 and 2,500 entries. No test isolates the end of the batch.

**Cost.** The reserve has 512 bytes and four times the ID for each queued entry, twice as much as before.
