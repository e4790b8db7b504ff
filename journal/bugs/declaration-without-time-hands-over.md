# An error declaration without a type or a time counts as a hand-over

**Found by** an independent model-run test of the clients, on real processes.

**Symptom.** A JSON line repeated a wrong `holder` with a full `errorDeclaration`, but had no `eventTime`. It was saved, and made the wrong party the holder again.

**Cause.** The rules read a declaration only in a payload with a `type` and an `eventTime`. The writers' check let the others pass as ordinary events.

**Fix.** Go and TypeScript require both members beside an `errorDeclaration` object in a hand-over, a packing or a final event. Stored events are read as before.

**Tests.** The shared vectors, in `TestCheckOfEventsMatchesTheSharedVectors` and `payload.test.ts`.

**Cost.** Such a payload gets `invalid_argument`.
