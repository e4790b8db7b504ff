# `status` advised emptying the only object store

**Found by** an independent model-run test of object stores.

**Symptom.** A store got a new mount point, and a node started before the mount. For 15 minutes `status` called the old path a former store with other records, to be emptied.

**Cause.** [The comparison](replaced-store-kept-erased-content.md) checked only the former store's marker, so the empty mount point counted as a store without objects.

**Fix.** It requires the configured stores' markers before and after their listing, and is repeated soon if those are missing.

**Test.** `TestStatusDoesNotAdviseEmptyingTheStoreWhileItsNewMountPointIsEmpty`.

**Cost.** Three more checks of the markers in each comparison.
