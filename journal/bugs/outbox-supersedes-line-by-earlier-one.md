# A refused line stays refused after an earlier line of its key

**Found by** an independent model-run test of clients.

**Symptom.** A file of 40,000 lines was refused for its types. After the grant, the repeat saved the first batch, and refused the other 7,232 lines for ever as following "a later event".

**Cause.** A saved entry removed the retry marks of all refused entries of its key. No order among them was stored.

**Fix.** A mark holds the order of the entry's first refusal. A saved or queued entry supersedes only the marks up to its own.

**Test.** `TestRefusedLineIsSupersededOnlyByALaterOne`.

**Cost.** None. The marks of 9733fbdfae7e all have one order, and behave as before.
