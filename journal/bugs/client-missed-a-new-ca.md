# A client that missed the CA's replacement stayed cut off

**Found by.** An independent model-run test of operations.

**Symptom.** A client that was offline during the replacement never reconnected, and such a view reported ready.

**Cause.** It read the registry only from servers under the CAs in its old copy.

**Fix.** The registry verifies itself, so it is read under any certificate. A view that is cut off [is not ready](../decisions/staleness.md).

**Test.** `test.TestViewThatMissedTheReplacementOfTheCACatchesUp`.

**Cost.** None recorded.
