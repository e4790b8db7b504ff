# `holdings` omitted a returning key whose row had only erased events

- **Found by:** an independent model-run review of [the fix for returning keys](holdings-omits-returning-key.md).
- **Symptom:** `holdings` of several shards omitted a key that got an event during the call, in the shard of its expired hand-over.
- **Cause:** Its row preceded the pinned position, but had no key there and was no candidate. The new event made it an indexed key, so its history was not searched.
- **Fix:** The index records where a row gets its key again. `ListIndexedKeys` reports it as a candidate for earlier positions.
- **Test:** `TestRowThatGetsItsKeyAgainAfterMinPositionIsACandidate`.
- **Cost:** One map entry for each such row.
