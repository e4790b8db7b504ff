# An outbox dropped events whose grant had expired

**Found by** an independent model-run test of the clients.

**Symptom.** A key held two grants, and one expired while the device was offline. The next run took a queued customs hold out of the queue, and exited with 0.

**Cause.** The live grant gave `type_not_allowed`, which the upload took as final. A checkpoint prunes an expired grant, so the shard cannot tell that case from a mistyped type.

**Fix.** Such an entry is refused only by the first upload after it has joined the queue. Otherwise the queue waits for a grant, or for `--refuse-unauthorized`. Later entries pass it only in the proxy, whose requests have no order. A first version also refused an entry whose input was repeated, which an independent model-run review showed to lose the same hold. The refusal of an earlier entry now also sets the exit code.

**Test.** `client.TestQueuedEntryWaitsForItsGrantWhileTheKeyHoldsAnother`, and `outbox.txtar`.

**Cost.** A type that is mistyped offline holds up the queue until someone acts.
