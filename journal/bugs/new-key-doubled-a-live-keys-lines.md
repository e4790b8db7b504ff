# A new key doubled the lines of a live key

**Found by** the model that wrote [the fix for a replaced key](replaced-key-blocked-an-outbox.md), which left it open.

**Symptom.** A key's uploads of one line were interrupted in two histories. After a restore of the first, a new key without `read` uploaded the queue while the former key was live. The log then had the line twice.

**Cause.** Without `read`, only a resend shows whether the shard has another key's signature, and a resend can append. Whichever signature went first could be saved beside the other.

**Rejected.** A stop would also block ordinary key replacements. A new query would not work on nodes of earlier releases.

**Fix.** The upload resends such a signature with a condition that always fails, and without a fallback. A condition is not signed, and a replica checks it after the sequence number.
So a saved entry gets its receipt, and any other is refused and leaves nothing in the log. Every former signature is therefore checked before the current one, and the rules that skipped or reordered some are gone.
An entry with its own condition keeps its fallback, whose receipt shows that its successors may be saved.

**Tests.** `TestKeyWithoutReadPermissionSavesAnEntryWithTwoSignaturesOnce` was an expected failure. `TestKeyWithoutReadPermissionFindsAnEntryUnderEachSignatureOfALiveKey` uses a real node.
In one run, 300 seeds of the random model of `internal/tools/ingest` passed with the query denied. That is no regression test: 24 of them also passed without the fix.

**Cost.** If the former key is live and the shard lacks that signature, the replica looks the event's key up. The upload then waits while that part of the index is in an unreachable object store.
