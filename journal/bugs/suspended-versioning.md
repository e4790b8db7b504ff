# A bucket with suspended versioning kept erased content

**Found by** an independent model-run test of the object store.

**Symptom.** Versioning was enabled for a while, and suspended as the error advised. `compact` exited with 0, and an old version still held the payload.

**Cause.** A deletion named no version, so it only hid an object that had one. The check accepted any suspended bucket.

**Fix.** A deletion names the version. A suspended bucket is refused while it has a noncurrent version.

**Test.** `TestSuspendedVersioningKeepsNoDeletedObjectUnnoticed`.

**Cost.** One more request for each deletion, and a listing of a suspended bucket's versions at each check.
