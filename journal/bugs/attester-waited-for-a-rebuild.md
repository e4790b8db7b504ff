# An attester stopped at a checkpoint during a rebuild

- **Found by:** an independent model-run test of the clients.
- **Symptom:** With the object store down, one event of a key with evicted history was erased. At the next checkpoint every attesting view stopped applying entries, so `get` of every key failed.
- **Cause:** The tail waited for the pending rows before it captured the checkpoint.
- **Fix:** The tail captures at once. The publisher reduces each pending row up to the checkpoint, and substitutes it in the snapshot. A later capture without pending rows cancels that work.
- **Test:** `TestAttesterAppliesEntriesAfterACheckpointDuringARebuild` and `TestSnapshotWithUnavailableHistoryDelaysNoCompleteSnapshot`.
- **Cost:** An attester reads the history of a row that is pending at a checkpoint once more. If it is unavailable, that snapshot [is abandoned](attester-kept-erased-rows-in-outage.md).
