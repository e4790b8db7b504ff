# `GetShipment` misses an erased hold under an unlisted spelling

**Found by** a model-written test of queries without a majority, which got an answer where it expected a refusal. 9733fbd has the same code.

**Symptom.** A hold was stored under another host's Digital Link, and that event was erased. `get` showed the hold. `GetShipment` of a shard without a predecessor, in Go and over HTTP, showed none, nor for the shipment's contents.

**Cause.** That query reads all levels in one pass, by a function that did not add the holds of rows without a key.

**Fix.** Both ways of reading call `addKeylessHolds`.

**Test.** `TestLibraryShowsAnErasedHoldUnderAnUnlistedSpelling`.

**Cost.** Such a query [needs a majority](erased-hold-made-queries-need-a-majority.md) where `get` does.
