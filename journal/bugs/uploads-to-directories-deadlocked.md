# Uploads to directory stores deadlocked

**Found by** an independent model-run code review, and a test with 150 shards.

**Symptom.** 64 uploads stayed unfinished, and blocked every other request.

**Cause.** An upload held one of the process's 64 file slots while its producer waited for another: for the second store, or for a request of its own to the same one.

**Fix.** Each store has its own slots, and an upload holds none while it waits for its producer.

**Test.** `TestUploadsBeyondTheFileSlotsFinish`.

**Cost.** None.
