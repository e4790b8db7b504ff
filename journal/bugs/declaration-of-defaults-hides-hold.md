# An error declaration of default values hides a hold

**Found by** an independent model-run test of the [check of variants](variants-of-epcis-members-are-misread.md), on real processes. 9733fbd has it too.

**Symptom.** A packing whose `errorDeclaration` had only `""`, `[]` and null was saved and read as a declaration, so the item lacked its container's hold.

**Cause.** The writers' check took only null for a serializer's default.

**Fix.** Go and TypeScript require the `declarationTime` that EPCIS prescribes, with a year after 1970. Stored events are read as before.
A first fix refused only a declaration without any content, and a second test showed that `{}`, a nested `{}`, `[""]` and a zero time passed it.

**Tests.** The shared vectors, in `TestCheckOfEventsMatchesTheSharedVectors` and `payload.test.ts`.

**Cost.** A program that writes a declaration without that time, also `{}`, gets `invalid_argument`. Tests that appended `{}` now give a time.
So does an independent script in which a limited key tries to withdraw a hold with `{}`; with a time, its event is saved and the hold stays.
