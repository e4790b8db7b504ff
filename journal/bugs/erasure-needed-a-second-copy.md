# An erasure needed room for a second copy of its segment

- **Found by:** an independent model-run test of the operator's procedures.
- **Symptom:** With 240 MiB free, `compact` never erased an eighth of a 370 MB segment, nor anything after it.
- **Cause:** Above 1/16 of waste, compaction chose a rewrite and had no alternative when that failed.
- **Fix:** It then erases in place, with journals of 1 MiB.
- **Test:** `TestSegmentsAreErasedAndEvictedWithoutSpaceForARewrite`.
- **Cost:** The erased bytes keep their space until a later erasure rewrites that segment, or it is evicted.
