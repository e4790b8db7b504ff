# A nested payload crashed `verify --json`

- **Found by:** an independent model-run code review.
- **Symptom:** The command panicked on the valid proof of a payload of 10,000 levels.
- **Cause:** The payload was valid alone, and above the encoder's limit inside its event.
- **Fix:** `verify`, `read`, `history` and `get` print a payload of more than 9,995 levels in base64.
- **Test:** `TestProvedEntryWithADeeplyNestedPayloadIsValidJSON`.
- **Cost:** None.
