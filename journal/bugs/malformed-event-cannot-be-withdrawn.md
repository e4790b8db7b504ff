# A stored event that writers now refuse cannot be withdrawn

**Found by** an independent model-run test of the latest changes to erasure and to the writers' checks, on real processes.

**Symptom.** 9733fbd had saved an unpacking with a negative quantity. Its exact error declaration got `invalid_argument`, and no other matched it.

**Cause.** [The check of members](custody-rules-misread-input.md) also applied to declarations, which must repeat the event.

**Fix.** Go and TypeScript accept any payload that the rules read as a declaration. One without a valid time or a type is still checked, since the rules could take it for a hand-over.

**Tests.** The shared vectors, and `TestDocumentIsRefusedForWhatTheRulesWouldMisread`.

**Cost.** A declaration with a malformed member of its own is saved and may match nothing, like any other wrong declaration.
