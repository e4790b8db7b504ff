# A rotation back reorders a Writer's entries

- **Found by:** an independent model-run review of the TypeScript Writer. The Go Writer has it too.
- **Symptom:** A release waited in a paused node while its grant was rotated away. The next entry, a hold, was saved under a second grant. After a rotation back, the release followed it.
- **Cause:** Only the grant's present key can take the delayed entry's sequence number.
- **Fix:** None. The Writer could only refuse every later entry until the grant is revoked, which would stop it after an ordinary rotation. A verdict that tells the two tenures apart needs a new entry format.
- **Test:** `TestRotationBackSavesNoUnknownEntryAfterALaterOne`, an expected failure.
- **Cost:** None.
