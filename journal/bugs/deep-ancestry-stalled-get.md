# A writer could stall the get of any key

**Found by** an independent model-run test.

**Symptom.** A scanner packed a held key into 2,200 nested, invented containers. `get` then took 59 s on three shared cores. Its answer was right.

**Cause.** A remote reader read all rows again with each further level, so that they have one position. That is 2.4 million rows.

**Fix.** From the eighth level on, it reads only each new level's keys, and then all rows once more. The same `get` takes 2.1 s, with one request for each level and shard. Shallower packings make the same requests as before.

**Test.** `TestReaderReadsEachLevelOfADeepAncestryAboutTwice`.
