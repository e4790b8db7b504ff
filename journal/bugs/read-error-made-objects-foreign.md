# A local read error made live objects foreign

**Found by** an independent model-run code review, and a test that injected `EIO`.

**Symptom.** `status` advised the deletion of live chunks, and a replica deleted its own start.

**Cause.** A chain hash that could not be read differed from the listed one.

**Fix.** `ClassifyObject` returns the error. An unreadable object is not counted, reported or deleted, and `compact` fails with the cause.

**Test.** `TestLocalReadErrorFailsTheErasureAndMakesNoObjectForeign`.

**Cost.** None.
