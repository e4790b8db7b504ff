# A node that was sized for an object store could not be restored

**Found by** an independent model-run test of the object store.

**Symptom.** `restore` failed with `ENOSPC` on an empty disk of the size on which the node had run.

**Cause.** It copied every segment to the local disk.

**Fix.** If the backup exceeds half of the free space, each sealed segment is evicted as it is restored. An intact object without a false stub is reused, and any other is uploaded and read back.

**Test.** `TestRestoreEvictsItsSegmentsAndUploadsOnlyThoseWithoutAValidObject`.

**Cost.** Such a restore needs the store. Its uploads hold what was erased since the backup, until a running replica rewrites them.
