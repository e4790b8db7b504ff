# A damaged snapshot chunk was never repaired

- **Found by:** an independent model-run test of the views.
- **Symptom:** After one chunk was damaged on each replica in turn, new views waited, and new snapshots did not help.
- **Cause:** Any existing file counted as a good chunk.
- **Fix:** A replica verifies a chunk when it serves it, at its start and hourly. It deletes a damaged one, which a peer or the next upload supplies.
- **Test:** `TestDamagedChunkIsCopiedAgainAfterAReadOrAScan`.
- **Cost:** Hashing each served chunk, and reading all snapshots once an hour.
