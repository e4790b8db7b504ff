# A Writer with short deadlines never left a paused replica

**Found by** an independent model-run check of recorded requests.

**Symptom.** Consecutive appends with a deadline of 100 ms were all `unknown`, 45 s after another node had taken over.

**Cause.** Only the timer of a pending entry checked the connection, and each entry expired first.

**Fix.** A first entry checks it too.

**Test.** `client.TestEntryAfterAnExpiredOneChecksTheConnection`.

**Cost.** A few comparisons for such an entry.
