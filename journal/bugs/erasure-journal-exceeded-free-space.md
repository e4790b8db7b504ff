# An erasure's journal exceeded the free space

- **Found by:** an independent model-run review of earlier fixes.
- **Symptom:** With 16 MiB free, `compact` never erased one event from each of 80 entries of 500 kB.
- **Cause:** Only a failed rewrite selected journals of 1 MiB. Each retry planned the same journal of 16 MiB.
- **Fix:** A journal that finds no space selects them too.
- **Test:** `TestErasureFinishesWithoutSpaceForALargeJournal`.
- **Cost:** One failed journal for each segment while the disk is full.
