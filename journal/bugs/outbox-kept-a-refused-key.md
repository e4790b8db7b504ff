# An outbox kept a refused event's key, and keeps a hash of each event

**Found by** a model-run listing of the copies that the product makes.

**Symptom.** The outbox of `append` or a proxy had the plain key of a refused event for 30 days, whatever was erased. It also confirms a guess of a saved event's payload for that long.

**Cause.** It dropped only the payload of a refused event, although only the report of the refusal needs the key.

**Fix.** It stores `?` as that key, and pruning replaces those of earlier refusals. `Upload` still reports the key.

**Tests.** `TestOutboxReportsTheKeyOfARefusedEventAndDoesNotKeepIt`, `TestPruningRemovesThePayloadsOfEarlierRefusals`.

**Not fixable: the hash.** An outbox must tell a repeated line from another one with the same `id` or position, offline and from its file alone. That test is itself the confirmation of a guess, so no salt in the file helps.
It cannot forget a hash at an erasure either: a writer needs no `read` permission and need not be running, and a forgotten line would be appended again, which revives the erased event. `TestOutboxConfirmsNoGuessOfAnErasedPayload` is expected to fail.

**Cost.** With `DropsRefusedPayloads`, `GetResult` no longer returns a refused event's key.

**Other designs for the hash.** None removes the confirmation:

| Design | Why it fails |
|---|---|
| An HMAC under a secret outside the file | The device needs the secret to match lines offline, so whoever has the device still confirms a guess. Losing the secret doubles every repeat. |
| An HMAC under the signing key | The same, and an outbox must survive a change of key. |
| A hash under the event's salt, which an erasure destroys | Only the shard would have the salt. Matching would need the network and `read`, and would fail for a line that a restore has lost. |
| A short hash | It still confirms a guess among few candidates, and takes some new lines for repeats. |
| No hash for a line with an `id` | Other content under that `id` would get the first line's receipt, and be lost. |
