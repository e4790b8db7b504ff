# Another key could not upload an entry that was signed before its port opened

**Found by** an independent model-run test of writers, on real processes.

**Symptom.** An outbox was moved to a spare scanner after its port had opened. Each upload failed with `unavailable`, which means that a retry can succeed, and named no remedy.

**Cause.** The entry was signed for the country's shard, and `for_port` is not signed. It may be signed again only once a filler has its sequence number, or its grant has ended: otherwise a faulty replica could save both copies.
Only the first key can sign that filler, and the refusal of another key's was reported as an outage.

**Fix.** The upload fails with `wrong_key`, and says to use the first key or to revoke its grant, as it does after a rotation. The refusal itself must stay, since it keeps the entry from being saved twice.

**Test.** `TestOtherKeyUploadsAnEntryThatWasSignedForTheCountryShard` expected the old error. It now follows the advice, and requires the receipt.

**Cost.** None.
