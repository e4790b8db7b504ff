# The check of Digital Links accepts a lot in the query, and refuses a valid prefix

**Found by** an independent model-run test of the latest changes to erasure and to the writers' checks, on real processes.

**Symptom.** The release of `/01/GTIN?10=B` lifted the hold of `/01/GTIN?10=A`; likewise for `235` and `254`. The valid `/api/10/items/01/GTIN/10/L` was refused.

**Cause.** One pattern served all keys. It knew only the serial number in a query, and exempted only links that keep a serial number.

**Fix.** Go and TypeScript go through the qualifiers of the link's GS1 key, most specific first, and refuse one that is out of place unless it or an earlier one is kept.

**Tests.** The shared vectors, in `TestCheckOfEventsMatchesTheSharedVectors` and `payload.test.ts`.

**Cost.** Programs that put a lot or an extension in the query get `invalid_argument`.
