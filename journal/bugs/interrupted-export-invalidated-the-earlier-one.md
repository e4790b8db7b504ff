# An interrupted `export` invalidated the earlier one

- **Found by:** an independent model-run review of `export`.
- **Symptom:** After `.progress.json` was removed and a key erased, an interrupted rerun made `audit --export` of an honest log fail with `invalid_stub`.
- **Cause:** The rerun copied every page again, under the earlier manifest. The new pages cited a tombstone after its head.
- **Fix:** The rerun audits the earlier export, which rebuilds the progress file, and only extends it. It copies everything only if that export is already damaged.
- **Test:** `TestInterruptedExportWithoutItsProgressFileKeepsTheEarlierOneValid`. A second review showed that an interrupted rebuild had the same effect, so the file gets its name only when complete: `TestInterruptedRebuildLeavesNoProgressFile`.
- **Cost:** Such a rerun reads the local files in place of the replicas. Like any other rerun, it refuses another `--from-checkpoint`, and keeps content that was erased since.
