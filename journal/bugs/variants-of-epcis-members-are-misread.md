# Further variants of a payload are saved and misread

**Found by** an independent model-run test of the latest changes to erasure and to the writers' checks, on real processes.

**Symptom.** A `holder` that is an object was ignored, `epcis:AggregationEvent` packed nothing, a `DELETE` with `childEPCList` emptied its container, an `errorDeclaration` of nulls turned a hold into a declaration, and the first of two `eventList` members was not saved.

**Cause.** [The writers' check](custody-rules-misread-input.md) did not know these forms.

**Fix.** Go and TypeScript refuse the first four by name, and the reader of documents refuses the last. Stored events are read as before.

**Tests.** The shared vectors, where a `holder` that is an object was accepted and is now refused. `TestVariantOfADocumentIsUnderstoodOrRefused` was an expected failure.

**Cost.** A program that uses `holder` for anything but a string or null gets `invalid_argument`. A list of children whose name does not begin with `childEPC` or `childQuantit`, in any case, still counts as an extension.
