# A bulk erasure stalled restores

- **Found by:** an independent model-run test of the views.
- **Symptom:** After a million keys were erased in random order, starting views read gigabytes and refused the valid snapshot.
- **Cause:** Every chunk cited every tombstone, of which the cache held half. The requests ran one at a time, and their time counted against the chunk's source.
- **Fix:** A restore fetches each cited tombstone once, 16 at a time, and keeps its targets until it ends. A chunk that passes its check is accepted however long that took.
- **Test:** `TestRestoreFetchesEachCitedTombstoneOnce`.
- **Cost:** 32 bytes for each target of a cited tombstone, during the restore.

## Replays

A replay, `audit` and `backup` had the same fault, above 524,288 targets (2,097,152 for `audit`).

- **Fix:** Their cache evicts to an unlinked temporary file, and a check holds 256 tombstones at a time.
- **Tests:** `TestReplayFetchesEachTombstoneOfABulkErasureOnce`, `TestEvictedTombstoneCoversOnlyItsTargets`.
- **Cost:** 26 bytes in `TMPDIR` for each evicted target. The file is emptied at 4 GiB or 262,144 tombstones. If it cannot be written, tombstones are fetched again.
