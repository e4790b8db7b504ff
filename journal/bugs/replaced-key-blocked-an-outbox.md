# A replaced key blocked an outbox

**Found by** an independent model-run test of the [checks of former signatures](outbox-doubles-lines-with-two-signatures.md), which caused it. No release has it.

**Symptom.** After an interrupted upload and the replacement of an append-only key, each upload failed with `permission_denied`.

**Cause.** The check of a former signature asks for its key's sequence numbers. For another key, that needs `read`.

**Fix.** If the query is denied, the upload resends that signature before it would sign the entry again, after those that it could check. The shard returns the receipt, saves it or refuses it. A superseded entry skips it, and so does a signed one [whose signature may be saved](new-key-doubled-a-revoked-keys-lines.md).

**Test.** `TestKeyWithoutReadPermissionUploadsTheEntriesOfARevokedKey`.

**Later.** That resend could [double a line](new-key-doubled-a-live-keys-lines.md). It now appends no event.
