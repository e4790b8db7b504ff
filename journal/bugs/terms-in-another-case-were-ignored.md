# A hand-over or packing with a term in another case was ignored

**Found by** an independent model-run test of the consumers' commands, on real processes.

**Symptom.** `"bizStep":"RECEIVING"`, `"type":"POSSESSING_PARTY"`, `"type":"aggregationEvent"` or the name `Type` was saved without effect. `get` kept the former holder, or showed no hold of the container.

**Cause.** The writers' check recognized a hand-over or packing by the same exact names and terms as the rules, so it took these for other JSON.

**Fix.** Go and TypeScript refuse a payload that would be one but for the case of its step, its party's type, its `type`, or the names `bizStep`, `type` and `parentID`. Stored events are read as before.

**Tests.** The shared vectors, in `TestCheckOfEventsMatchesTheSharedVectors` and `payload.test.ts`.

**A later test** found that Go still saved a payload whose names are all in lower case, such as `parentid` and `eventtime`. A filter before the check sought parts of the exact names.
It now ignores case, and the vectors have such payloads. Each JSON object is therefore validated and copied once.

**Cost.** Such a payload gets `invalid_argument`.
