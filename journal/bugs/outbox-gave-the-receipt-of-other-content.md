# An outbox gave a line the receipt of other content

**Found by** an independent model-run test of clients, on real processes. [An earlier fix](outbox-doubles-line-after-second-restore.md) caused it.

**Symptom.** A restore lost the line with `id` 1. A customs hold was then accepted under that `id`. After a later backup was restored, each repeat of the hold exited with 0 and the first line's receipt. The hold was not in the log.

**Causes.** `append` compared the content under an `id` only with a queued or saved line. And a former receipt belonged to the ID, whatever content that had since.

**Fix.** `append` also refuses other content under the `id` of a lost line. `Enqueue` forgets an ID's former receipts when it returns with another `Fingerprint`.

**Tests.** `TestIDOfALostLineIsRefusedForOtherContent` and `TestEntryWithAnotherFingerprintGetsNoFormerReceipt` failed before.

**Cost.** None.
