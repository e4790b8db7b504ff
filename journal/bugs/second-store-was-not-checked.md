# Only the first store's marker and owner were checked

**Found by** an independent model-run test of the object store.

**Symptom.** A mistyped `second_object_store` received another country's records, or lost its owner to a staging cluster.

**Cause.** Markers and owner records were read from the union of both stores.

**Fix.** Each store's marker and owner are checked by themselves before each change, and no record is written unless both allow it.

**Test.** `TestOwnerOfOneStoreDoesNotChangeASecondOneOfAnotherCountryOrCluster`.

**Cost.** One more listing for each change of a single store. `recover` treats a second store without a marker as unreachable.
