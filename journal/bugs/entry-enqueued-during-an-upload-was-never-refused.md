# An entry that was enqueued during an upload was never refused

**Found by** an independent model-run test of consumers, on 9733fbdfae7e.

**Symptom.** An entry of a forbidden type waited for a grant, and blocked the queue, if it was enqueued while an `Upload` ended.

**Cause.** The first upload after an `Enqueue` may refuse its entries. Each upload cleared that mark for all IDs, also for those that it had never seen.

**Fix.** An upload clears only the marks of the calls of `Enqueue` that had ended when it began.

**Test.** `TestEntryThatIsEnqueuedDuringAnUploadIsRefusedByTheNext`.

**Cost.** None.
