# MinIO kept the parts of an interrupted upload

**Found by** an independent model-run test of the operator's tools.

**Symptom.** A node was killed while it uploaded an object above 32 MiB to MinIO. After an erasure, `compact` exited with 0, and the upload's parts held the payload.

**Cause.** `AbortUploads` listed multipart uploads by the segment's prefix. MinIO takes that for a whole key, and returns an empty list.

**Fix.** An empty object `uploads/NAME` records the key before the first part, and `AbortUploads` lists the uploads of each recorded key.
The marker follows the upload's creation, so that a concurrent abort cannot delete the marker and miss the upload.

**Test.** `TestUploadIsAbortedOnAServerThatListsUploadsOnlyByKey`.

**Cost.** Three small requests for each multipart upload, one more listing for each abort, and the prefix `uploads/`, which earlier releases ignore.
Their uploads have no marker, so on MinIO the operator must abort those.
