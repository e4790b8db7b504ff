# Submit saved an entry after a refusal

**Found by** an independent model-run test of the clients.

**Symptom.** The first entry was refused, and the second, on another stream, was saved.

**Cause.** Both went in one request, and the shard judges each by itself.

**Fix.** A request holds only entries that continue one session.

**Test.** `client.TestSubmitSavesNoEntryOfAnotherStreamAfterARefusal`.

**Cost.** One round trip for each entry that does not continue its predecessor.
