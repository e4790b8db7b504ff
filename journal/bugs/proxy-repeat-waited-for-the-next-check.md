# The proxy answered a repeat with `unknown` after the outage had ended

**Found by** a model's review of the [deferred checks of receipts](outbox-evicted-receipt.md).

**Symptom.** For up to a minute after a shard could not prove a receipt, the repeat of a saved request still got `unknown`.

**Cause.** An outbox checks such a receipt only once a minute, since each failed check stops its upload for half a timeout.

**Rejected.** A check in the upload for each repeat would delay every other request by that time, throughout the outage.

**Fix.** The repeated request itself asks for the proof, beside the upload (`Outbox.ProbeDeferredReceipt`). Only if it gets one does the next upload check at once.

**Tests.** `TestRepeatGetsItsReceiptOnceTheShardCanProveIt` was an expected failure. `TestRepeatWithAnUnprovableReceiptDelaysNoOtherRequest` covers the rejected design.

**Cost.** During the outage, such a repeat gets its `unknown` after half a timeout instead of at once.
