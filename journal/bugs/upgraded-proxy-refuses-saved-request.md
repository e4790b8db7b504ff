# An upgraded proxy refuses the repeat of a saved request

**Found by** an independent model-run test of upgrades.

**Symptom.** The unchanged repeat of a request with a BIC URN got `already_exists` and "use a new key". A client that obeyed appended it twice.

**Cause.** The outbox ID hashes the normalized keys, and 9733fbdfae7e normalizes more spellings than c66c6c60ddc0.

**Fix.** The proxy also computes the ID of that release, and uses it if the outbox has it.

**Test.** `TestRequestThatAnEarlierReleaseStoredKeepsItsReceipt`.

**Cost.** One more hash of each request.
