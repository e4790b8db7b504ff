# A party whose members are in another case is ignored

**Found by** an independent model-run test of the clients, on real processes.

**Symptom.** A receiving with `{"Type":"possessing_party","Destination":"Second"}` was saved, and `get` still named the former holder.

**Cause.** The rules compare names exactly, and the writers' check skipped an element without `type`. It also skipped `Quantity` and `UOM` of a class, and in a JSON line `SourceList` and `ErrorDeclaration`.

**Fix.** Go and TypeScript refuse those names in another case, in the events whose custody they decide. Stored events are read as before.

**Tests.** The shared vectors, in `TestCheckOfEventsMatchesTheSharedVectors` and `payload.test.ts`.

**Cost.** Such a payload gets `invalid_argument`. One that has no exact name that the rules read, such as one with only `Holder`, is still other JSON.
