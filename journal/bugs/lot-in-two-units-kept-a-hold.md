# A lot in two units, or with the quantity 0, kept its container's hold

**Found by** an independent model-run test of the consumers' commands, on real processes.

**Symptom.** One event packed or unpacked 5 pieces and 10 KGM of a lot, or observed 0 of it. The lot had the container's hold although every amount was 0.

**Cause.** A row has one quantity for each event. So a packing in several units has an unknown amount, and an unpacking counts its first unit. A packing of 0 cannot be told from one with an invalid quantity, which is unknown too.

**Fix.** Go and TypeScript refuse both, as they do the other members that the rules would misread. One event for each unit is read exactly.
Several quantities in one fact would change every stored row's version, and a query cannot tell from a row which unpacking had a second unit.

**Tests.** The shared vectors, in `TestCheckOfEventsMatchesTheSharedVectors` and `payload.test.ts`. The tester's script required that the events are saved; a copy that also accepts their refusal passes.

**Cost.** A document with such an event gets `invalid_argument`. A stored one still errs towards the hold, until a `DELETE` without a quantity.
