# The proxy refused the first repeat of a request that a restore had lost

**Found by** an independent model-run test of clients, on real processes.

**Symptom.** The repeat got status 502 with `chain_mismatch`, which tells a program not to retry. Only a second repeat appended the event.

**Cause.** `Enqueue` skipped the request as saved. The upload after it found the loss, and the proxy returned that as the result.

**Fix.** The proxy queues such requests again, and answers after the next upload.

**Test.** `TestFirstRepeatAfterARestoreAppendsALostRequestAgain` failed before.

**Cost.** One more upload after a restore.
