# Digital Links with short names were other shipments

**Found by** an independent model-run test of GS1 spellings.

**Symptom.** An import under `/gtin/…/ser/…` was not found by its URN.

**Cause.** `NormalizeIdentifier` knew only numeric application identifiers.

**Fix.** It converts short names if a link has no numeric reading. An outbox ID keeps the earlier form, `LogEvent.SourceKey`.

**Test.** `TestShortNamesAreNormalized`.

**Cost.** `history` and `erase` cover events already stored under a short name only when given that spelling.
