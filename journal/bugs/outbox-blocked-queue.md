# Five conditions kept an outbox from draining

**Found by** an independent model-run test of the clients.

**Symptom.** Queued events were never uploaded: behind an entry at the size limit, on a full disk, after one flipped bit in a saved record, on an idle pipe, and with `--atomic` or `--format epcis` and no input.

**Cause.** In that order: signing lengthened the header, and the stored entry no longer decoded; bbolt needs free pages to free any; each scan failed at any damaged record; only a new line started an upload; `append` returned before it opened the outbox.

**Fix.** The oversized entry is refused, also if it is already stored signed. The file holds a reserve, and a transaction that fails is split. Scans skip damaged records, and a damaged queued one is reported and passed. A timer repeats a failed upload. Every empty input uploads.

**Test.** `client/outbox_drain_test.go`, `TestFailedUploadIsDueAgainWhileTheInputIsIdle` in `cmd/chainlog`, and `outbox.txtar`.

**Cost.** The file grows by 64 KiB and four times its largest entry.
