# A packing with `quantityList` packs no lot

**Found by** an independent model-run test of the clients, by reading.

**Symptom.** An `AggregationEvent` with `quantityList` in place of `childQuantityList` was saved. Its lots got no copy, and so none of the container's holds.

**Cause.** The writers' check knew only misspellings that begin with `child`.

**Fix.** Go and TypeScript refuse a packing whose `quantityList`, `inputQuantityList` or `outputQuantityList` has elements. Stored events are read as before.

**Test.** The shared payload vectors. `TestDeleteEmptiesParentOnlyIfItListsNoOtherObject` now reads its payloads as stored events, since a document with one of them is refused.

**Cost.** Such an event gets `invalid_argument`. EPCIS allows none of these members in it.
