# Two spellings of an identifier were two shipments

**Found by** an independent model-run test of GS1 spellings.

**Symptom.** A container's URN had no holder and its Digital Link no hold. Erasing one left the other.

**Cause.** Only the EPCIS import normalized keys.

**Fix.** `append` normalizes every key, and reads and `erase` cover the stored spellings.

**Tests.** `TestHoldingsMergeSpellings`, `TestReleaseLiftsHoldUnderOtherSpelling`, `TestEraseCoversEverySpellingThatTheLibraryStored`.

**Cost.** `get` of a GS1 identifier on hold reads its history, which needs a majority.
