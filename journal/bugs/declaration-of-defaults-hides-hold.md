# An error declaration of default values hides a hold

**Found by** an independent model-run test of the [check of variants](variants-of-epcis-members-are-misread.md), on real processes. 9733fbd has it too.

**Symptom.** A packing whose `errorDeclaration` had only `""`, `[]` and null was saved and read as a declaration, so the item lacked its container's hold.

**Cause.** The writers' check took only null for a serializer's default.

**Fix.** Go and TypeScript refuse a declaration in which no member has content. Stored events are read as before.

**Open.** A second test found that `{}`, a nested `{}`, `[""]` and a zero time are still accepted. Requiring a valid `declarationTime` is the candidate.

**Tests.** The shared vectors, in `TestCheckOfEventsMatchesTheSharedVectors` and `payload.test.ts`.

**Cost.** A program that writes such a declaration gets `invalid_argument`.
